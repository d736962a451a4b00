#include "core/admission/ensemble_sizes.hpp"

namespace banyan {
namespace {

constexpr const char* kEnsembleSizesKey = "ensemble_sizes";
constexpr size_t kMaxCommandCount = 1024;

}  // namespace

wire::EnsembleSizesT load_ensemble_sizes(const RecordStore& records) {
  const Frame* frame = records.find_record(kEnsembleSizesKey);
  if (frame == nullptr) return {};
  return unpack_header<wire::EnsembleSizesT>(*frame).value_or(wire::EnsembleSizesT{});
}

void save_ensemble_size(RecordStore& records, const wire::EnsembleSize& size) {
  wire::EnsembleSizesT record = load_ensemble_sizes(records);
  std::erase_if(record.sizes, [&](const wire::EnsembleSize& entry) {
    return entry.command_hash() == size.command_hash();
  });
  if (record.sizes.size() == kMaxCommandCount) record.sizes.erase(record.sizes.begin());
  record.sizes.push_back(size);
  records.set_record(kEnsembleSizesKey, make_frame(record));
}

}  // namespace banyan
