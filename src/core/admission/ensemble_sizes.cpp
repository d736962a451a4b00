#include "core/admission/ensemble_sizes.hpp"

#include <set>

namespace banyan {
namespace {

constexpr const char* kEnsembleSizesKey = "ensemble_sizes";
constexpr size_t kMaxCommandCount = 1024;

void add_size(wire::EnsembleSizesT& record, const wire::EnsembleSize& size) {
  std::erase_if(record.sizes, [&](const wire::EnsembleSize& entry) {
    return entry.command_hash() == size.command_hash();
  });
  if (record.sizes.size() == kMaxCommandCount) record.sizes.erase(record.sizes.begin());
  record.sizes.push_back(size);
}

}  // namespace

wire::EnsembleSizesT load_ensemble_sizes(const RecordStore& records) {
  const Frame* frame = records.find_record(kEnsembleSizesKey);
  if (frame == nullptr) return {};
  return unpack_header<wire::EnsembleSizesT>(*frame).value_or(wire::EnsembleSizesT{});
}

void save_ensemble_size(RecordStore& records, const wire::EnsembleSize& size) {
  wire::EnsembleSizesT record = load_ensemble_sizes(records);
  add_size(record, size);
  records.set_record(kEnsembleSizesKey, make_frame(record));
}

void import_ensemble_sizes(RecordStore& records, const StoredQueue& queue) {
  std::map<uint64_t, wire::EnsembleSize> sizes_by_order;
  std::set<uint64_t> submission_ids;
  for (const auto& [job_id, job] : queue.jobs) {
    const wire::EnsembleSize& size = queue.submissions.at(job.submission_id).options->ensemble_size;
    if (size.rank_count() == 0 || !submission_ids.insert(job.submission_id).second) continue;
    sizes_by_order.emplace(job.order, size);
  }
  wire::EnsembleSizesT record;
  for (const auto& [order, size] : sizes_by_order) add_size(record, size);
  if (!record.sizes.empty()) records.set_record(kEnsembleSizesKey, make_frame(record));
}

}  // namespace banyan
