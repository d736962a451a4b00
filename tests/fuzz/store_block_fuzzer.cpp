// Blocks of key-value records from another node, and lookups in the resulting index.
#include "core/store/job_store.hpp"
#include "fuzz/fuzz_input.hpp"
#include "rank_abi/store_reader.hpp"
#include "support/heap_segment.hpp"

namespace banyan::test {

void run_fuzz_case(FuzzInput& input) {
  constexpr uint32_t kRankCount = 4;
  const auto create_segment = [] {
    return create_heap_segment(JobStore::get_fixed_bytes(kRankCount), size_t{16} << 10);
  };
  JobStore source(create_segment(), kRankCount, 0);
  JobStore destination(create_segment(), kRankCount, 1);
  std::vector<std::pair<Rank, std::string>> keys;
  for (int round = 0; round < 8 && input.remaining_bytes() > 0; ++round) {
    for (int count = input.ConsumeIntegralInRange(1, 8); count > 0; --count) {
      const auto rank = input.ConsumeIntegralInRange<Rank>(0, 2);
      keys.emplace_back(rank, input.ConsumeRandomLengthString(12));
      source.put_value(rank, keys.back().second, input.draw_payload().get_span());
    }
    for (auto [slice, offset] : source.collect_own_slices(IndexSet({0, 2}))) {
      const Bytes data = input.corrupt_bytes(source.get_bytes(offset, slice.size()).get_span());
      const std::span slice_bytes(reinterpret_cast<uint8_t*>(&slice), sizeof slice);
      std::ranges::copy(input.corrupt_bytes(slice_bytes).get_span(), slice_bytes.begin());
      destination.store_slices({&slice, 1}, data.get_span());
      destination.publish_block(slice);
    }
  }
  const auto memory = destination.get_segment().get_memory();
  const StoreReader reader(memory.data(), kRankCount - 1);
  for (const auto& [rank, key] : keys) {
    const StoredValue value = reader.find_value(rank, key);
    check_invariant(
        value.data == nullptr || value.data + value.size <= memory.data() + memory.size(),
        "a value ends outside the segment");
  }
}

}  // namespace banyan::test
