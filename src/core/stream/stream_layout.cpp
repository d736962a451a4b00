#include "core/stream/stream_layout.hpp"

#include <algorithm>

namespace banyan {
namespace {

// These two bound the load on a gateway's thread, and its copies.
constexpr uint32_t kMaxGroupRankCount = 512;
constexpr uint32_t kMaxGroupNodeCount = 64;
// Groups of several nodes leave so many gateways that each holds about a quarter of the table.
constexpr uint32_t kMinGatewayCount = 4 * kHolderCount;

IndexSet select_gateways(const NodeTable& table, const IndexSet& nodes, uint32_t ranks_per_node) {
  const uint32_t max_group_size = std::min(
      {kMaxGroupRankCount / ranks_per_node, kMaxGroupNodeCount, nodes.size() / kMinGatewayCount});
  if (max_group_size <= 1) return nodes;
  const std::vector<NodeIndex> members = nodes.to_vector();
  std::vector<uint32_t> machines(members.size());
  std::ranges::transform(members, machines.begin(),
                         [&](NodeIndex node) { return table.get_machine_index(node); });
  const auto is_isolated = [&](size_t index) {
    return (index == 0 || machines[index - 1] != machines[index]) &&
           (index + 1 == machines.size() || machines[index + 1] != machines[index]);
  };
  size_t isolated_count = 0;
  for (size_t index = 0; index < members.size(); ++index) {
    if (is_isolated(index)) ++isolated_count;
  }
  if (2 * isolated_count > members.size()) return nodes;
  IndexSet gateways = IndexSet::from_indexes({members.front()});
  for (size_t gateway = 0, index = 1; index < members.size(); ++index) {
    const size_t group_size = index - gateway;
    if (group_size < max_group_size && machines[index] == machines[gateway]) continue;
    // Spares replace scattered nodes. As gateways, they would overload their few machines.
    if (group_size < 2 * size_t{max_group_size} && is_isolated(index)) continue;
    gateway = index;
    gateways.insert(members[index]);
  }
  return gateways;
}

}  // namespace

StreamLayout::StreamLayout(const NodeTable& table, const IndexSet& nodes, uint32_t ranks_per_node,
                           NodeIndex self)
    : nodes(nodes),
      ranks_per_node(ranks_per_node),
      gateways(select_gateways(table, nodes, ranks_per_node)),
      ring(table, gateways),
      routes(gateways, self, ring.get_max_holder_distance()) {
  if (!gateways.contains(self)) {
    copy_peers.insert(routes.find_gateway(self));
    return;
  }
  const auto list_group = [&](NodeIndex gateway) {
    const NodeIndex end = gateways.find_next(gateway + 1).value_or(table.get_node_count());
    return (nodes & IndexSet({gateway, end})).to_vector();
  };
  for (const NodeIndex owner : list_group(self)) {
    group.insert(owner);
    if (owner == self) continue;
    copies.push_back({owner, owner});
    copy_peers.insert(owner);
  }
  for (const NodeIndex gateway : ring.list_possible_owners(self)) {
    const std::vector<NodeIndex> holders = ring.select_holders(gateway);
    for (size_t index = 1; index < holders.size(); ++index) {
      const NodeIndex source = holders[index & (index - 1)];
      if (source == self) copy_peers.insert(holders[index]);
      if (holders[index] != self) continue;
      for (const NodeIndex owner : list_group(gateway)) copies.push_back({owner, source});
      copy_peers.insert(source);
    }
  }
}

}  // namespace banyan
