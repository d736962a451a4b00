// What the root knows about a fence's table, and the costs from which a node chooses how to move
// it.
#pragma once

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "core/store/fence_id.hpp"
#include "core/topology/node_table.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

// What a node requests ahead of need in one round trip. It is near the bandwidth-delay product of a
// route, on slow and on fast networks. A get can wait behind this much in the network's queues.
inline constexpr size_t kStreamWindowBytes = size_t{1} << 20;
// Costs as the bytes that could move in bulk in the same time (journal/auto-fence.md). A miss,
// beside its own bytes:
inline constexpr size_t kFetchOverheadBytes = size_t{12} << 10;
// A fetch that shares its frames with many others, and for which no rank waits:
inline constexpr size_t kPrefetchOverheadBytes = kFetchOverheadBytes / 3;
// A round of concurrent misses, beside those:
inline constexpr size_t kRoundTripBytes = size_t{512} << 10;
// The links and first offers of the transfer graph:
inline constexpr size_t kTransferStartBytes = size_t{4} << 20;
// The offers and requests for one contribution:
inline constexpr size_t kContributionOverheadBytes = size_t{8} << 10;

// What a rank is assumed to put, until it has.
inline constexpr size_t kTypicalRankBytes = size_t{2} << 10;

struct StreamPlan {
  FenceId id;
  IndexSet nodes;
  IndexSet owners;  // the nodes whose contribution is not empty
  uint64_t table_bytes = 0;
  // Whether the store has reserved space for every contribution.
  bool can_store_table = false;
  // Whether the fence succeeds only once the backup has every contribution.
  bool has_backup = false;

  size_t get_transfer_cost() const {
    return kTransferStartBytes + table_bytes + owners.size() * kContributionOverheadBytes;
  }
  size_t get_mean_contribution_bytes() const { return 1 + table_bytes / owners.size(); }
};

// Whether a fence of the job may stream although the job can outlive a death.
bool may_need_backup(const wire::JobSpecT& spec);

// Whether --fence-data auto streams a table of table_bytes, or else collects it. Without
// max_contribution_bytes, the contributions are assumed to be equal.
bool is_streaming_cheaper(uint64_t table_bytes, uint32_t node_count, uint32_t rank_count,
                          uint64_t max_contribution_bytes = 0);

// What a node that contributes own_bytes will probably store of a stream: copy_count contributions,
// and the records that its ranks get.
size_t estimate_received_bytes(size_t own_bytes, size_t copy_count);

// Whether is_streaming_cheaper if every rank of the job puts kTypicalRankBytes.
bool is_streaming_expected(const wire::JobSpecT& spec);

// The least time that --fence-data auto waits for the backup before it also collects the table:
// that in which a fast network would collect it. A slow or unreachable launch host doubles that.
Duration compute_backup_timeout(const NodeTable& table, const IndexSet& nodes,
                                uint64_t table_bytes);

}  // namespace banyan
