// What the misses of one node's readers have cost, compared with pulling the stream's table. Costs
// are in bytes, as in stream_plan.hpp.
#pragma once

#include <array>
#include <unordered_map>

#include "core/base/types.hpp"
#include "wire/stream_generated.h"

namespace banyan {

// So many misses of each rank take less time than its start.
inline constexpr uint64_t kFreeMissCount = 32;

class DemandMeter {
 public:
  DemandMeter(uint32_t reader_count, size_t miss_bytes)
      : reader_count_(reader_count), miss_bytes_(miss_bytes) {
    recent_ranks_.fill(UINT32_MAX);
  }

  // Returns the demand of `reader` so far.
  wire::ReaderDemand record_miss(Rank reader, Rank rank, size_t read_ahead_bytes);
  uint64_t get_miss_count() const { return miss_count_; }
  // The node's cost if reader_count of its readers had `demand`.
  size_t project_cost(const wire::ReaderDemand& demand, uint32_t reader_count) const;
  void set_expected_demand(const wire::ReaderDemand& demand) { expected_demand_ = demand; }
  // The node's cost so far, without what its readers are expected to need.
  size_t get_unexpected_cost() const;

 private:
  size_t compute_cost(uint64_t miss_count, uint64_t round_count, size_t read_ahead_bytes) const;

  uint32_t reader_count_;
  size_t miss_bytes_;
  std::unordered_map<Rank, wire::ReaderDemand> demands_;  // by reader
  wire::ReaderDemand expected_demand_;
  uint64_t miss_count_ = 0;
  uint64_t shared_miss_count_ = 0;  // of a rank that another reader has just missed
  uint64_t round_count_ = 0;        // the most misses of one reader
  size_t read_ahead_bytes_ = 0;
  std::array<Rank, 251> recent_ranks_{};  // a direct-mapped cache of the missed ranks
};

}  // namespace banyan
