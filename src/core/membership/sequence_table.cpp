#include "core/membership/sequence_table.hpp"

namespace banyan::membership {

SequenceTable SequenceTable::from_wire(const WireGroups& groups, const IndexSet& nodes) {
  SequenceTable table;
  for (const auto& group : groups) {
    if (!is_valid_sequence(group->sequence)) continue;
    table.raise_nodes(IndexSet::from_wire(group->nodes) & nodes, group->sequence);
  }
  return table;
}

SequenceTable::WireGroups SequenceTable::to_wire() const {
  WireGroups groups;
  for (const auto& [sequence, nodes] : groups_) {
    groups.push_back(std::make_unique<wire::SequenceGroupT>(
        wire::SequenceGroupT{.sequence = sequence, .nodes = nodes.to_wire()}));
  }
  return groups;
}

IndexSet SequenceTable::raise_nodes(const IndexSet& nodes, Sequence sequence) {
  IndexSet raised_nodes = nodes;
  for (auto group = groups_.begin(); group != groups_.end() && !raised_nodes.empty();) {
    if (group->first >= sequence) {
      raised_nodes = raised_nodes - group->second;
    } else {
      group->second = group->second - raised_nodes;
    }
    group = group->second.empty() ? groups_.erase(group) : std::next(group);
  }
  if (!raised_nodes.empty()) groups_[sequence] |= raised_nodes;
  return raised_nodes;
}

IndexSet SequenceTable::merge_table(const SequenceTable& other, const IndexSet& excluded_nodes) {
  IndexSet raised_nodes;
  for (const auto& [sequence, nodes] : other.groups_) {
    raised_nodes |= raise_nodes(nodes - excluded_nodes, sequence);
  }
  return raised_nodes;
}

void SequenceTable::erase_before(Sequence sequence) {
  groups_.erase(groups_.upper_bound(sequence), groups_.end());
}

std::optional<Sequence> SequenceTable::find_sequence(uint32_t node) const {
  for (const auto& [sequence, nodes] : groups_) {
    if (nodes.contains(node)) return sequence;
  }
  return std::nullopt;
}

IndexSet SequenceTable::find_nodes_since(Sequence min_sequence) const {
  IndexSet found_nodes;
  for (const auto& [sequence, nodes] : groups_) {
    if (sequence >= min_sequence) found_nodes |= nodes;
  }
  return found_nodes;
}

std::optional<Sequence> SequenceTable::find_common_sequence(const IndexSet& nodes,
                                                            uint32_t node_count) const {
  uint32_t found_count = 0;
  for (const auto& [sequence, group_nodes] : groups_) {
    found_count += (group_nodes & nodes).size();
    if (found_count >= node_count) return sequence;
  }
  return std::nullopt;
}

}  // namespace banyan::membership
