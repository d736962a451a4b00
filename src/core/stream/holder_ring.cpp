#include "core/stream/holder_ring.hpp"

#include <algorithm>
#include <unordered_map>

namespace banyan {
namespace {

// After this many probes a holder may exceed its machine's share.
constexpr uint32_t kStrictProbeCount = 256;

}  // namespace

HolderRing::HolderRing(const NodeTable& table, const IndexSet& nodes)
    : nodes_(nodes.to_vector()),
      positions_(nodes_.back() + 1),
      machine_indexes_(positions_.size()) {
  struct Machine {
    uint32_t first_position;
    uint32_t node_count = 0;
  };
  std::unordered_map<uint32_t, Machine> machines;
  // Element k is the number of machines with more than k nodes.
  std::vector<uint32_t> machine_counts(nodes_.size());
  for (uint32_t position = 0; const NodeIndex node : nodes_) {
    machine_indexes_[node] = table.get_machine_index(node);
    Machine& machine =
        machines.try_emplace(machine_indexes_[node], Machine{position}).first->second;
    ++machine_counts[machine.node_count++];
    max_machine_span_ = std::max(max_machine_span_, position - machine.first_position);
    positions_[node] = position++;
  }
  for (uint32_t capacity = 0; capacity < kHolderCount; ++max_copies_per_machine_) {
    capacity += machine_counts[max_copies_per_machine_];
  }
}

std::vector<NodeIndex> HolderRing::select_holders(NodeIndex owner) const {
  std::vector<NodeIndex> holders;
  holders.reserve(kHolderCount);
  for (uint32_t index = 0; index < kHolderCount; ++index) {
    add_holder(holders, get_successor(owner, get_holder_distance(index)));
  }
  return holders;
}

uint32_t HolderRing::get_holder_distance(uint32_t index) const {
  uint32_t distance = 0;
  for (uint32_t bit = 1; bit < kHolderCount; bit *= 2) {
    distance += get_step(index & bit);
  }
  return distance;
}

// No holder moves if no machine spans the distance between two holders, or if one may have them
// all.
std::vector<NodeIndex> HolderRing::list_possible_owners(NodeIndex node) const {
  const uint32_t conflict_span = max_copies_per_machine_ < kHolderCount ? max_machine_span_ : 0;
  std::vector<NodeIndex> owners;
  for (uint32_t index = 0; index < kHolderCount; ++index) {
    const uint32_t distance = get_holder_distance(index);
    const uint32_t next_distance =
        index + 1 < kHolderCount ? get_holder_distance(index + 1) : get_node_count();
    if (next_distance <= distance + conflict_span) return nodes_;
    owners.push_back(get_successor(node, get_node_count() - distance));
  }
  std::ranges::sort(owners);
  return owners;
}

void HolderRing::add_holder(std::vector<NodeIndex>& holders, NodeIndex preferred_node) const {
  for (uint32_t probe = 0; probe < kStrictProbeCount + get_node_count(); ++probe) {
    const NodeIndex node = get_successor(preferred_node, probe);
    if (std::ranges::find(holders, node) != holders.end()) continue;
    const auto copy_count = std::ranges::count_if(holders, [&](NodeIndex holder) {
      return machine_indexes_[holder] == machine_indexes_[node];
    });
    if (copy_count < max_copies_per_machine_ || probe >= kStrictProbeCount) {
      holders.push_back(node);
      return;
    }
  }
}

uint32_t HolderRing::get_max_holder_distance() const {
  uint32_t largest_gap = get_node_count();  // from the last holder to the owner
  for (uint32_t bit = 1; bit < kHolderCount; bit *= 2) {
    largest_gap -= get_step(bit);
  }
  return std::max(largest_gap, get_step(1) + 1) / 2;
}

}  // namespace banyan
