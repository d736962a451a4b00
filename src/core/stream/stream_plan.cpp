#include "core/stream/stream_plan.hpp"

#include "core/stream/holder_ring.hpp"
#include "core/topology/job_map.hpp"

namespace banyan {
namespace {

// With fewer nodes the copies are over a quarter of the table, and may leave a gap of over a tenth
// of the ring.
constexpr uint32_t kMinNodeCount = 4 * kHolderCount;
// The distinct remote ranks that a rank is assumed to read. A node corrects a wrong guess by
// pulling the table.
constexpr uint64_t kAssumedMissCount = 16;

}  // namespace

bool may_need_backup(const wire::JobSpecT& spec) {
  if (spec.fence_data != wire::FenceData::Stream ||
      spec.failure_policy == wire::FailurePolicy::Abort) {
    return false;
  }
  const std::optional<JobMap> map = JobMap::from_blocks(spec.map);
  return map && map->get_all_nodes().size() > kHolderCount;
}

bool is_streaming_cheaper(uint64_t table_bytes, uint32_t node_count, uint32_t rank_count) {
  const uint64_t copy_bytes = kHolderCount * table_bytes;
  const uint64_t fetch_bytes = kAssumedMissCount * (table_bytes + rank_count * kFetchOverheadBytes);
  return node_count >= kMinNodeCount && (copy_bytes + fetch_bytes) / node_count < table_bytes;
}

}  // namespace banyan
