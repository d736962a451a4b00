// Finds the readers whose gets follow a constant stride, from the gets that missed.
#pragma once

#include <functional>
#include <unordered_map>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"

namespace banyan {

class ScanDetector {
 public:
  struct ReadAhead {
    IndexSet ranks;
    uint32_t stride = 0;       // absolute; 0 if the miss continues no scan
    uint32_t scan_length = 0;  // in gets, including `ranks`
  };

  // is_missing tells whether a get of a rank would miss.
  ScanDetector(uint32_t rank_count, uint32_t max_read_ahead_count,
               std::function<bool(Rank)> is_missing)
      : rank_count_(rank_count),
        max_read_ahead_count_(max_read_ahead_count),
        is_missing_(std::move(is_missing)) {}

  // Returns the ranks that `reader` will probably get next, and that no earlier call has returned.
  // A scan is read ahead by its length so far, so at most half of what it loads is wasted.
  ReadAhead record_miss(Rank reader, Rank rank);

 private:
  struct Reader {
    uint32_t miss_count = 0;
    int64_t last_rank = 0;
    int64_t stride = 0;
    int64_t scan_length = 0;       // in gets, up to that of last_rank
    int64_t read_ahead_count = 0;  // in strides after last_rank
  };

  // Returns how many strides `rank` is ahead of the last miss, or 0 if it does not continue the
  // scan.
  int64_t count_strides(const Reader& reader, int64_t rank) const;

  uint32_t rank_count_;
  uint32_t max_read_ahead_count_;
  std::function<bool(Rank)> is_missing_;
  std::unordered_map<Rank, Reader> readers_;
};

}  // namespace banyan
