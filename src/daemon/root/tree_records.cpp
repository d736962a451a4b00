#include "daemon/root/tree_records.hpp"

#include <fmt/format.h>

namespace banyan {
namespace {

constexpr size_t kMaxResultCount = 1024;
constexpr const char* kDescriptionKey = "description";
constexpr const char* kResultPrefix = "result/";

std::string get_detached_key(JobId job_id) { return fmt::format("detached/{}", job_id); }
std::string get_result_key(JobId job_id) { return fmt::format("{}{}", kResultPrefix, job_id); }

}  // namespace

void TreeRecords::save_description(const wire::TreeDescriptionT& description) {
  store_.set_record(kDescriptionKey, make_frame(description));
}

wire::TreeDescriptionT TreeRecords::load_description() const {
  const Frame* frame = store_.find_record(kDescriptionKey);
  auto description = unpack_header<wire::TreeDescriptionT>(frame == nullptr ? Frame{} : *frame);
  if (!description) throw std::runtime_error("the root was lost before the tree had started");
  return std::move(*description);
}

void TreeRecords::mark_detached(JobId job_id) {
  store_.set_record(get_detached_key(job_id), make_frame(wire::DetachedJobT{}));
}

bool TreeRecords::is_detached(JobId job_id) const {
  return store_.find_record(get_detached_key(job_id)) != nullptr;
}

void TreeRecords::save_result(JobId job_id, const Frame& result) {
  if (!is_detached(job_id)) return;
  if (find_result(job_id) == nullptr) store_.set_record(get_result_key(job_id), result);
  store_.erase_record(get_detached_key(job_id));
  evict_oldest_result();
}

const Frame* TreeRecords::find_result(JobId job_id) const {
  return store_.find_record(get_result_key(job_id));
}

void TreeRecords::evict_oldest_result() {
  const auto& records = store_.get_records();
  auto oldest = records.lower_bound(kResultPrefix);
  size_t result_count = 0;
  for (auto entry = oldest; entry != records.end() && entry->first.starts_with(kResultPrefix);
       ++entry, ++result_count) {
    if (entry->second.creation_time < oldest->second.creation_time) oldest = entry;
  }
  if (result_count > kMaxResultCount) store_.erase_record(std::string(oldest->first));
}

}  // namespace banyan
