#include "core/stream/stream_plan.hpp"

#include "core/store/record_index.hpp"
#include "core/store/segment.hpp"
#include "core/stream/holder_ring.hpp"
#include "core/topology/job_map.hpp"
#include "core/transfer/push_queue.hpp"

namespace banyan {
namespace {

// With fewer nodes the copies are over a quarter of the table, and may leave a gap of over a tenth
// of the ring.
constexpr uint32_t kMinNodeCount = 4 * kHolderCount;
// The distinct remote ranks that a rank is assumed to read. A node corrects a wrong guess by
// pulling the table.
constexpr uint64_t kAssumedMissCount = 16;
// Bounds the memory that a wrong guess allocates.
constexpr uint64_t kMaxAssumedFetchBytes = uint64_t{4} << 20;
// A wrong guess adds to the cost of the table, so the right one must save a good part of it.
constexpr uint64_t kMaxStreamCostPercent = 66;
// One daemon's thread receives at most this, on any network.
constexpr uint64_t kMaxBulkBytesPerUs = 1000;
// Above the scheduling delays of a busy launch host, and the time of a first contact.
constexpr Duration kMinBackupTimeout = std::chrono::milliseconds(250);

}  // namespace

bool may_need_backup(const wire::JobSpecT& spec) {
  if (spec.fence_data == wire::FenceData::Collect ||
      spec.failure_policy == wire::FailurePolicy::Abort) {
    return false;
  }
  const uint32_t min_node_count =
      spec.fence_data == wire::FenceData::Auto ? kMinNodeCount : kHolderCount + 1;
  const std::optional<JobMap> map = JobMap::from_blocks(spec.map);
  return map && map->get_all_nodes().size() >= min_node_count;
}

bool is_streaming_cheaper(uint64_t table_bytes, uint32_t node_count, uint32_t rank_count,
                          uint64_t max_contribution_bytes) {
  // A table that can be pushed costs far less to collect than to pull after a wrong guess.
  if (node_count < kMinNodeCount ||
      is_pushed_contribution(std::max(max_contribution_bytes, table_bytes / node_count),
                             node_count)) {
    return false;
  }
  // The index of a rank's only record is charged, but takes no space.
  const uint64_t record_bytes =
      table_bytes - std::min(table_bytes, rank_count * RecordIndex::kMaxBytesPerRecord);
  const uint64_t copy_bytes = kHolderCount * record_bytes;
  const uint64_t fetch_bytes =
      kAssumedMissCount * (record_bytes + rank_count * kFetchOverheadBytes);
  return (copy_bytes + fetch_bytes) / node_count * 100 < record_bytes * kMaxStreamCostPercent;
}

// A store allocates whole extents, or single pages for less than half of one.
size_t estimate_received_bytes(size_t own_bytes, size_t copy_count) {
  const size_t byte_count =
      copy_count * own_bytes + std::min(kAssumedMissCount * own_bytes, kMaxAssumedFetchBytes);
  return (byte_count + kSegmentExtentSize / 2) / kSegmentExtentSize * kSegmentExtentSize;
}

bool is_streaming_expected(const wire::JobSpecT& spec) {
  const std::optional<JobMap> map = JobMap::from_blocks(spec.map);
  return map && is_streaming_cheaper(map->get_rank_count() * kTypicalRankBytes,
                                     map->get_all_nodes().size(), map->get_rank_count());
}

Duration compute_backup_timeout(const NodeTable& table, const IndexSet& nodes,
                                uint64_t table_bytes) {
  const uint64_t machine_bytes = table_bytes * table.count_machine_nodes(*nodes.find_next(0));
  return std::max(kMinBackupTimeout, Duration(machine_bytes / kMaxBulkBytesPerUs));
}

}  // namespace banyan
