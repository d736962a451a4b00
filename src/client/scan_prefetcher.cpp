#include "client/scan_prefetcher.hpp"

#include <algorithm>
#include <utility>

namespace banyan::client {
namespace {

constexpr size_t kCacheLineSize = 64;
// In strides. The header goes first, because the value's address and size depend on it.
constexpr uint32_t kValueDistance = 2;
constexpr uint32_t kHeaderDistance = 6;
// The CPU's own prefetcher continues a longer value.
constexpr size_t kMaxPrefetchBytes = 4096;

void prefetch_value(StoredValue value) {
  if (value.size == 0) return;
  const size_t size = std::min(value.size, kMaxPrefetchBytes);
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(value.data + offset);
    asm volatile("");  // GCC 12 deletes a loop that only prefetches
  }
}

}  // namespace

void ScanPrefetcher::record_get(const StoreReader& store, uint32_t rank, std::string_view key) {
  // A scan may read several keys of each rank.
  if (const uint32_t stride = rank - std::exchange(last_rank_, rank); stride != 0) {
    is_scanning_ = std::exchange(stride_, stride) == stride;
  }
  if (!is_scanning_) return;
  store.prefetch_entry(rank + kHeaderDistance * stride_);
  // The lookup of a stale rank could allocate a page of the directory.
  const uint32_t later_rank = rank + kValueDistance * stride_;
  if (!store.is_stale(later_rank)) prefetch_value(store.find_value(later_rank, key));
}

}  // namespace banyan::client
