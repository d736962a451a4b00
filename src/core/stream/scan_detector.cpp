#include "core/stream/scan_detector.hpp"

#include <algorithm>

namespace banyan {
namespace {

// A row of neighbours in a grid has this many ranks.
constexpr int64_t kMaxIgnoredScanLength = 3;

}  // namespace

// A scan has skipped only ranks that were present. Testing the last of them is enough.
int64_t ScanDetector::count_strides(const Reader& reader, int64_t rank) const {
  const int64_t distance = rank - reader.last_rank;
  if (reader.stride == 0 || distance % reader.stride != 0) return 0;
  const int64_t stride_count = distance / reader.stride;
  if (stride_count <= 1) return std::max<int64_t>(stride_count, 0);
  const bool is_plausible =
      reader.scan_length > kMaxIgnoredScanLength || stride_count <= kMaxIgnoredScanLength;
  return is_plausible && !is_missing_(static_cast<Rank>(rank - reader.stride)) ? stride_count : 0;
}

ScanDetector::ReadAhead ScanDetector::record_miss(Rank reader_rank, Rank rank) {
  Reader& reader = readers_[reader_rank];
  ++reader.miss_count;
  if (const int64_t stride_count = count_strides(reader, rank); stride_count > 0) {
    // Ranks beyond the read-ahead may have been skipped by a jump, so they do not count.
    reader.scan_length += std::min(stride_count, reader.read_ahead_count + 1);
    reader.read_ahead_count = std::max<int64_t>(reader.read_ahead_count - stride_count, 0);
  } else {
    reader.stride = reader.miss_count > 1 ? rank - reader.last_rank : 0;
    reader.scan_length = 2;
    reader.read_ahead_count = 0;
  }
  reader.last_rank = rank;
  if (reader.scan_length <= kMaxIgnoredScanLength) return {};

  std::vector<IndexRange> ranges;
  while (reader.read_ahead_count < std::min<int64_t>(reader.scan_length, max_read_ahead_count_)) {
    const int64_t next_rank = rank + ++reader.read_ahead_count * reader.stride;
    if (next_rank < 0 || next_rank >= rank_count_) break;
    ranges.push_back({static_cast<Rank>(next_rank), static_cast<Rank>(next_rank + 1)});
  }
  return {IndexSet::from_ranges(std::move(ranges)), static_cast<uint32_t>(std::abs(reader.stride)),
          static_cast<uint32_t>(reader.scan_length + reader.read_ahead_count)};
}

}  // namespace banyan
