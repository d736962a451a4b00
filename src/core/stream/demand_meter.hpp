// What the misses of one node's readers have cost, compared with pulling the stream's table. Costs
// are in bytes, as in stream_plan.hpp.
#pragma once

#include <array>
#include <unordered_map>
#include <vector>

#include "core/base/types.hpp"
#include "wire/stream_generated.h"

namespace banyan {

// So many misses of each rank take less time than its start.
inline constexpr uint64_t kFreeMissCount = 32;

struct MissCost {
  // A round trip between machines costs as much as so many within one.
  static constexpr size_t kLocalRoundsPerRound = 8;

  size_t work_bytes = 0;   // of fetches and read-aheads
  size_t round_bytes = 0;  // of the round trips of the reader with the most misses

  size_t get_total_bytes() const { return work_bytes + round_bytes; }
  // What remains if the gateway on the node's machine has the table.
  size_t get_local_bytes() const { return work_bytes + round_bytes / kLocalRoundsPerRound; }
  // Whether the misses are those of a few readers, which leave the machine almost idle.
  bool is_latency_bound() const { return work_bytes < round_bytes / kLocalRoundsPerRound; }
};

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
  MissCost project_cost(const wire::ReaderDemand& demand, uint32_t reader_count) const;
  // The same if they were like `readers`, each of which has missed.
  MissCost project_cost(const std::vector<Rank>& readers, uint32_t reader_count) const;
  wire::ReaderDemand get_mean_demand(const std::vector<Rank>& readers) const;
  void set_expected_demand(const wire::ReaderDemand& demand) { expected_demand_ = demand; }
  // The node's cost so far, without what its readers are expected to need.
  MissCost get_unexpected_cost() const;

 private:
  MissCost compute_cost(uint64_t miss_count, uint64_t round_count, size_t read_ahead_bytes) const;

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
