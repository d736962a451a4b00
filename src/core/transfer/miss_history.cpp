#include "core/transfer/miss_history.hpp"

#include <algorithm>

namespace banyan {
namespace {

// A row of neighbours in a grid has this many ranks, and must not cause a read-ahead.
constexpr uint32_t kMaxShortSequenceMissCount = 3;

// Readers are dense once their fetches exceed both a share of the job's ranks and a number per
// local rank.
constexpr uint32_t kJobRanksPerDenseFetch = 32;
constexpr uint32_t kDenseFetchesPerLocalRank = 48;
// They are also dense once they have read sequentially in this many contributions. The neighbours
// in a three-dimensional grid are in at most 18.
constexpr uint32_t kDenseSequentialOwnerCount = 24;

}  // namespace

uint32_t MissHistory::record_miss(Rank reader, Rank rank, bool is_predecessor_present) {
  auto& [last_rank, miss_count] = sequences_[reader];
  const bool follows_read_ahead =
      miss_count > kMaxShortSequenceMissCount && rank > last_rank && is_predecessor_present;
  miss_count = rank == last_rank + 1 || follows_read_ahead ? miss_count + 1 : 1;
  last_rank = rank;
  if (miss_count > 1 && !has_dense_readers()) sequential_owners_.insert(job_.map.get_node(rank));
  return miss_count - std::min(miss_count, kMaxShortSequenceMissCount);
}

bool MissHistory::has_dense_readers() const {
  return sequential_owners_.size() >= kDenseSequentialOwnerCount ||
         fetch_count_ > std::max(job_.map.get_rank_count() / kJobRanksPerDenseFetch,
                                 job_.local_ranks.size() * kDenseFetchesPerLocalRank);
}

}  // namespace banyan
