#include "core/transfer/transfer_graph.hpp"

#include <algorithm>
#include <unordered_map>

namespace banyan {
namespace {

constexpr size_t kDistanceRatio = 4;

std::vector<uint32_t> get_adjacent_indexes(size_t index, size_t count) {
  IndexSet indexes;
  for (size_t distance = 1; distance < count; distance *= kDistanceRatio) {
    indexes.insert(static_cast<uint32_t>((index + distance) % count));
    indexes.insert(static_cast<uint32_t>((index + count - distance) % count));
  }
  return indexes.to_vector();
}

}  // namespace

TransferGraph::TransferGraph(const NodeTable& table, const IndexSet& nodes, NodeIndex self)
    : self_(self), positions_(table.get_node_count()) {
  std::vector<Machine> machines;
  std::unordered_map<uint32_t, uint32_t> indexes_by_machine;
  size_t lane_count = 0;
  for (const NodeIndex node : nodes.to_vector()) {
    const auto [entry, is_new] =
        indexes_by_machine.try_emplace(table.get_machine_index(node), machines.size());
    if (is_new) machines.push_back({.index = entry->second});
    Machine& machine = machines[entry->second];
    positions_[node] = {machine.index, static_cast<uint32_t>(machine.nodes.size())};
    machine.nodes.push_back(node);
    lane_count = std::max(lane_count, machine.nodes.size());
  }

  const Position position = positions_[self];
  own_machine_ = machines[position.machine];
  IndexSet neighbours;
  for (const uint32_t lane : get_adjacent_indexes(position.lane, own_machine_.nodes.size())) {
    local_neighbours_.push_back(own_machine_.nodes[lane]);
    neighbours.insert(own_machine_.nodes[lane]);
  }
  for (const uint32_t index : get_adjacent_indexes(position.machine, machines.size())) {
    adjacent_machines_.push_back(machines[index]);
    for (uint32_t lane = 0; lane < lane_count; ++lane) {
      if (own_machine_.get_gateway(lane) == self) {
        neighbours.insert(machines[index].get_gateway(lane));
      }
    }
  }
  neighbours_ = neighbours.to_vector();
}

std::vector<NodeIndex> TransferGraph::get_receivers(NodeIndex owner, bool starts_at_owner) const {
  const auto [owner_machine, lane] = positions_[owner];  // lane 0 if the owner is dead
  const NodeIndex gateway = own_machine_.get_gateway(lane);
  std::vector<NodeIndex> receivers = local_neighbours_;
  if (starts_at_owner) std::erase(receivers, gateway);
  if (gateway != self_) return receivers;
  for (const Machine& machine : adjacent_machines_) {
    if (!starts_at_owner || machine.index != owner_machine) {
      receivers.push_back(machine.get_gateway(lane));
    }
  }
  return receivers;
}

}  // namespace banyan
