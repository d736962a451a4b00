#include "cli/hosts/placement.hpp"

#include <algorithm>

#include "cli/usage_error.hpp"
#include "core/job/slot_allocation.hpp"
#include "core/topology/job_map.hpp"

namespace banyan::cli {
namespace {

// The nodes that are not excluded, numbered through all hosts.
std::vector<NodeIndex> list_available_nodes(const HostList& hosts,
                                            const PlacementRequest& request) {
  const uint64_t total_count = uint64_t{request.nodes_per_host} * hosts.size();
  if (total_count > kMaxNodeCount) {
    throw UsageError("{} hosts with --nodes-per-host {} exceed the limit of {} nodes", hosts.size(),
                     request.nodes_per_host, kMaxNodeCount);
  }
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < total_count; ++node) {
    const Host& host = hosts[node / request.nodes_per_host];
    if (!contains_host(request.excluded_hosts, host.name)) nodes.push_back(node);
  }
  if (nodes.empty() && total_count > 0) {
    throw UsageError("--exclude leaves none of the {} node(s)", total_count);
  }
  if (request.spare_node_count >= nodes.size()) {
    throw UsageError("--spare-nodes {} leaves none of the {} node(s) for ranks",
                     request.spare_node_count, nodes.size());
  }
  return nodes;
}

// Renumbers the nodes of `maps` without gaps, and returns their previous indexes.
std::vector<NodeIndex> remove_unused_nodes(std::vector<RankMap>& maps) {
  IndexSet used_nodes;
  for (const RankMap& map : maps) used_nodes |= JobMap::from_blocks(map).value().get_all_nodes();
  const std::vector<NodeIndex> nodes = used_nodes.to_vector();
  for (RankMap& map : maps) {
    map = renumber_nodes(map, [&](NodeIndex node) {
      return static_cast<NodeIndex>(std::ranges::lower_bound(nodes, node) - nodes.begin());
    });
  }
  return nodes;
}

// A spare takes all ranks of the node that it replaces.
void check_spare_host(const Host& host, const std::vector<RankMap>& maps) {
  if (host.max_slot_count == kMaxRanksPerNode) return;
  std::vector<uint32_t> rank_counts;
  for (const RankMap& map : maps) add_rank_counts(JobMap::from_blocks(map).value(), rank_counts);
  if (const uint32_t count = std::ranges::max(rank_counts); count > host.max_slot_count) {
    throw UsageError("spare host {} has max_slots={}, but may replace a node with {} ranks",
                     host.name, host.max_slot_count, count);
  }
}

}  // namespace

Placement place_ranks(const HostList& hosts, const PlacementRequest& request) {
  const std::vector<NodeIndex> node_indexes = list_available_nodes(hosts, request);
  std::vector<Host> nodes;
  nodes.reserve(node_indexes.size());
  for (const NodeIndex node : node_indexes) nodes.push_back(hosts[node / request.nodes_per_host]);
  const auto rank_nodes = std::span(nodes).first(nodes.size() - request.spare_node_count);
  Placement placement{.member_maps = map_ranks(rank_nodes, request)};
  placement.rank_count =
      request.member_count *
      JobMap::from_blocks(placement.member_maps.front()).value().get_rank_count();
  for (const NodeIndex node : remove_unused_nodes(placement.member_maps)) {
    placement.node_indexes.push_back(node_indexes[node]);
    placement.node_hosts.push_back(nodes[node].name);
  }
  for (const Host& host : std::span(nodes).last(request.spare_node_count)) {
    check_spare_host(host, placement.member_maps);
    placement.spare_hosts.push_back(host.name);
  }
  return placement;
}

}  // namespace banyan::cli
