#include "core/stream/holder_ring.hpp"

#include <algorithm>
#include <functional>
#include <unordered_map>

namespace banyan {
namespace {

// After this many probes a holder may exceed its machine's share.
constexpr uint32_t kStrictProbeCount = 256;

}  // namespace

HolderRing::HolderRing(const NodeTable& table, const IndexSet& nodes) : nodes_(nodes.to_vector()) {
  const auto get_machine_index = std::bind_front(&NodeTable::get_machine_index, &table);
  // The root numbers machines in the order of their first nodes.
  if (std::ranges::adjacent_find(nodes_, std::greater_equal(), get_machine_index) == nodes_.end()) {
    max_copies_per_machine_ = 1;
    return;
  }
  machine_indexes_.resize(nodes_.size());
  std::ranges::transform(nodes_, machine_indexes_.begin(), get_machine_index);
  struct Machine {
    uint32_t first_position;
    uint32_t node_count = 0;
  };
  std::unordered_map<uint32_t, Machine> machines;
  // Element k is the number of machines with more than k nodes.
  std::vector<uint32_t> machine_counts(nodes_.size());
  for (uint32_t position = 0; position < get_node_count(); ++position) {
    Machine& machine =
        machines.try_emplace(machine_indexes_[position], Machine{position}).first->second;
    ++machine_counts[machine.node_count++];
    max_machine_span_ = std::max(max_machine_span_, position - machine.first_position);
  }
  for (uint32_t capacity = 0; capacity < kHolderCount; ++max_copies_per_machine_) {
    capacity += machine_counts[max_copies_per_machine_];
  }
}

std::vector<NodeIndex> HolderRing::select_holders(NodeIndex owner) const {
  const uint32_t owner_position = get_position(owner);
  std::vector<uint32_t> holders;
  holders.reserve(kHolderCount);
  for (uint32_t index = 0; index < kHolderCount; ++index) {
    add_holder(holders, owner_position + get_holder_distance(index));
  }
  for (uint32_t& holder : holders) holder = nodes_[holder];
  holders.front() = owner;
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

void HolderRing::add_holder(std::vector<uint32_t>& positions, uint32_t preferred_position) const {
  for (uint32_t probe = 0; probe < kStrictProbeCount + get_node_count(); ++probe) {
    const uint32_t position = (preferred_position + probe) % get_node_count();
    if (std::ranges::find(positions, position) != positions.end()) continue;
    const auto copy_count = std::ranges::count_if(positions, [&](uint32_t other) {
      return !machine_indexes_.empty() && machine_indexes_[other] == machine_indexes_[position];
    });
    if (copy_count < max_copies_per_machine_ || probe >= kStrictProbeCount) {
      positions.push_back(position);
      return;
    }
  }
}

uint32_t HolderRing::get_max_holder_distance(uint32_t outsider_count) const {
  uint32_t largest_gap = get_node_count();  // from the last holder to the owner
  for (uint32_t bit = 1; bit < kHolderCount; bit *= 2) {
    largest_gap -= get_step(bit);
  }
  return (std::max(largest_gap, get_step(1) + 1) + outsider_count) / 2;
}

}  // namespace banyan
