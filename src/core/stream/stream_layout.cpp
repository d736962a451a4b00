#include "core/stream/stream_layout.hpp"

#include <algorithm>
#include <random>

namespace banyan {
namespace {

// These two bound the load on a gateway's thread, and its copies. A machine should have only one
// gateway, because further ones multiply its packets and lengthen the routes.
constexpr uint32_t kMaxGroupRankCount = 4096;
constexpr uint32_t kMaxGroupNodeCount = 64;
// Groups of several nodes leave so many gateways that each holds about a quarter of the table.
constexpr uint32_t kMinGatewayCount = 4 * kHolderCount;

// `machines` has the machine index of each node. Returns whether each is the first of a group.
std::vector<bool> split_into_groups(const std::vector<uint32_t>& machines,
                                    uint32_t max_group_size) {
  const auto is_isolated = [&](size_t index) {
    return (index == 0 || machines[index - 1] != machines[index]) &&
           (index + 1 == machines.size() || machines[index + 1] != machines[index]);
  };
  size_t isolated_count = 0;
  for (size_t index = 0; index < machines.size(); ++index) {
    if (is_isolated(index)) ++isolated_count;
  }
  const bool are_nodes_scattered = 2 * isolated_count > machines.size();
  std::vector<bool> is_first(machines.size(), are_nodes_scattered);
  if (are_nodes_scattered) return is_first;
  is_first.front() = true;
  for (size_t first = 0, index = 1; index < machines.size(); ++index) {
    const size_t group_size = index - first;
    if (group_size < max_group_size && machines[index] == machines[first]) continue;
    // Spares replace scattered nodes. As gateways, they would overload their few machines.
    if (group_size < 2 * size_t{max_group_size} && is_isolated(index)) continue;
    first = index;
    is_first[index] = true;
  }
  return is_first;
}

// A gateway has a pseudorandom position. At a fixed one, the loss of every fourth node could take
// all gateways and so all copies.
std::vector<NodeGroup> select_groups(const NodeTable& table, const IndexSet& nodes,
                                     uint32_t ranks_per_node) {
  const uint32_t max_group_size = std::min(
      {kMaxGroupRankCount / ranks_per_node, kMaxGroupNodeCount, nodes.size() / kMinGatewayCount});
  const std::vector<NodeIndex> members = nodes.to_vector();
  std::vector<NodeGroup> groups;
  if (max_group_size <= 1) {
    for (const NodeIndex node : members) groups.push_back({.first_node = node, .gateway = node});
    return groups;
  }
  std::vector<uint32_t> machines(members.size());
  std::ranges::transform(members, machines.begin(),
                         [&](NodeIndex node) { return table.get_machine_index(node); });
  const std::vector<bool> is_first = split_into_groups(machines, max_group_size);
  std::minstd_rand random;
  uint32_t candidate_count = 0;
  for (size_t first = 0, index = 0; index < members.size(); ++index) {
    const NodeIndex node = members[index];
    if (is_first[index]) {
      groups.push_back({.first_node = node, .gateway = node});
      first = index;
      candidate_count = 1;
    } else if (machines[index] == machines[first] && random() % ++candidate_count == 0) {
      groups.back().gateway = node;
    }
  }
  return groups;
}

IndexSet collect_gateways(const std::vector<NodeGroup>& groups) {
  IndexSet gateways;
  for (const NodeGroup& group : groups) gateways.insert(group.gateway);
  return gateways;
}

// Empty unless the gateways stand for groups, whose copies are a notable part of the table, and the
// others can easily replace these.
IndexSet find_backup_gateways(const NodeTable& table, const IndexSet& nodes,
                              const IndexSet& gateways, const Endpoint& backup_endpoint) {
  if (backup_endpoint.addresses.empty() || gateways.size() == nodes.size()) return {};
  const auto get_bits = [](const wire::IpAddress& address) {
    return std::pair(address.high(), address.low());
  };
  IndexSet backup_gateways;
  for (const NodeIndex gateway : gateways.to_vector()) {
    if (!std::ranges::is_permutation(table.get_entry(gateway).endpoint.addresses,
                                     backup_endpoint.addresses, {}, get_bits, get_bits)) {
      continue;
    }
    backup_gateways.insert(gateway);
    if (backup_gateways.size() * kMinGatewayCount >= gateways.size()) return {};
  }
  return backup_gateways;
}

}  // namespace

StreamLayout::StreamLayout(const NodeTable& table, const IndexSet& nodes, uint32_t ranks_per_node,
                           NodeIndex self, const Endpoint& backup_endpoint)
    : StreamLayout(table, nodes, ranks_per_node, self, backup_endpoint,
                   select_groups(table, nodes, ranks_per_node)) {}

StreamLayout::StreamLayout(const NodeTable& table, const IndexSet& nodes, uint32_t ranks_per_node,
                           NodeIndex self, const Endpoint& backup_endpoint,
                           const std::vector<NodeGroup>& groups)
    : nodes(nodes),
      ranks_per_node(ranks_per_node),
      gateways(collect_gateways(groups)),
      backup_gateways(find_backup_gateways(table, nodes, gateways, backup_endpoint)),
      ring(table, gateways - backup_gateways),
      routes(groups, self, ring.get_max_holder_distance(backup_gateways.size())) {
  if (!gateways.contains(self)) {
    copy_peers.insert(routes.find_gateway(self));
    return;
  }
  const auto list_group = [&](NodeIndex gateway) {
    return (nodes & IndexSet(routes.find_group_range(gateway))).to_vector();
  };
  for (const NodeIndex owner : list_group(self)) {
    group.insert(owner);
    if (owner == self) continue;
    copies.push_back({owner, owner});
    copy_peers.insert(owner);
  }
  std::vector<NodeIndex> owner_gateways = ring.list_possible_owners(self);
  std::ranges::copy(backup_gateways.to_vector(), std::back_inserter(owner_gateways));
  for (const NodeIndex gateway : owner_gateways) {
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

std::vector<NodeIndex> StreamLayout::list_local_relays(NodeIndex self,
                                                       const IndexSet& dead_nodes) const {
  std::vector<NodeIndex> relays =
      ((nodes & IndexSet(routes.find_group_range(self))) - dead_nodes).to_vector();
  std::ranges::rotate(relays, std::ranges::lower_bound(relays, routes.find_gateway(self)));
  relays.resize(
      std::min<size_t>(std::ranges::find(relays, self) - relays.begin(), kLocalRelayCount));
  return relays;
}

}  // namespace banyan
