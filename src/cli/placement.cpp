#include "cli/placement.hpp"

#include <algorithm>
#include <numeric>

#include "cli/usage_error.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {
namespace {

std::vector<uint32_t> spread_ranks(uint32_t rank_count, uint32_t node_count) {
  if (rank_count > node_count * kMaxRanksPerNode) {
    throw UsageError("-n {} on {} node(s) exceeds the limit of {} ranks per node", rank_count,
                     node_count, kMaxRanksPerNode);
  }
  std::vector<uint32_t> counts(node_count, rank_count / node_count);
  std::fill_n(counts.begin(), rank_count % node_count, rank_count / node_count + 1);
  return counts;
}

// Returns the slot count of each node.
std::vector<uint32_t> get_slot_counts(const HostList& hosts, const PlacementRequest& request) {
  const uint32_t node_count = check_node_count(hosts, request.nodes_per_host);
  const auto has_slot_count = [](const Host& host) { return host.slot_count.has_value(); };
  if (request.rank_count && !request.ranks_per_node &&
      std::ranges::none_of(hosts, has_slot_count)) {
    return spread_ranks(*request.rank_count, node_count);
  }
  std::vector<uint32_t> counts;
  for (const Host& host : hosts) {
    counts.insert(counts.end(), request.nodes_per_host,
                  request.ranks_per_node.value_or(host.slot_count.value_or(1)));
  }
  return counts;
}

void append_node(std::vector<wire::MapBlock>& blocks, NodeIndex node, uint32_t rank_count) {
  if (blocks.empty() || blocks.back().ranks_per_node() != rank_count) {
    blocks.emplace_back(node, 1, rank_count);
  } else {
    blocks.back() = {blocks.back().first_node(), blocks.back().node_count() + 1, rank_count};
  }
}

}  // namespace

uint32_t check_node_count(const HostList& hosts, uint32_t nodes_per_host) {
  const uint64_t node_count = uint64_t{nodes_per_host} * hosts.size();
  if (node_count > kMaxNodeCount) {
    throw UsageError("{} hosts with --nodes-per-host {} exceed the limit of {} nodes", hosts.size(),
                     nodes_per_host, kMaxNodeCount);
  }
  return static_cast<uint32_t>(node_count);
}

Placement place_ranks(const HostList& hosts, const PlacementRequest& request) {
  const std::vector<uint32_t> slot_counts = get_slot_counts(hosts, request);
  const uint32_t total_slot_count = std::reduce(slot_counts.begin(), slot_counts.end());
  const uint32_t rank_count = request.rank_count.value_or(total_slot_count);
  if (rank_count > total_slot_count) {
    throw UsageError("-n {} exceeds the {} slot(s) of {} node(s); add nodes or raise --ppn",
                     rank_count, total_slot_count, slot_counts.size());
  }
  Placement placement;
  for (NodeIndex node = 0; placement.rank_count < rank_count; ++node) {
    const uint32_t count = std::min(slot_counts[node], rank_count - placement.rank_count);
    placement.node_hosts.push_back(hosts[node / request.nodes_per_host].name);
    append_node(placement.blocks, node, count);
    placement.rank_count += count;
  }
  return placement;
}

}  // namespace banyan::cli
