#include "core/heartbeat/sequence_table.hpp"

#include "wire/struct_span.hpp"

namespace banyan::membership {

SequenceTable SequenceTable::from_wire(
    const flatbuffers::Vector<flatbuffers::Offset<wire::SequenceGroup>>* groups, IndexRange nodes) {
  SequenceTable table;
  if (groups == nullptr) return table;
  for (const wire::SequenceGroup* group : *groups) {
    if (!is_valid_sequence(group->sequence()) || group->nodes() == nullptr) continue;
    const auto ranges = as_span(*group->nodes());
    const auto get_end = [](const wire::IndexRange& range) {
      return range.first() + range.count();
    };
    IndexSet group_nodes;
    for (auto range = std::ranges::upper_bound(ranges, nodes.first, {}, get_end);
         range != ranges.end() && range->first() < nodes.end; ++range) {
      group_nodes.insert(
          {std::max(range->first(), nodes.first), std::min(get_end(*range), nodes.end)});
    }
    table.raise_nodes(group_nodes, group->sequence());
  }
  return table;
}

std::vector<std::unique_ptr<wire::SequenceGroupT>> SequenceTable::to_wire() const {
  std::vector<std::unique_ptr<wire::SequenceGroupT>> groups;
  groups.reserve(groups_.size());
  for (const auto& [sequence, nodes] : groups_) {
    groups.push_back(std::make_unique<wire::SequenceGroupT>(
        wire::SequenceGroupT{.sequence = sequence, .nodes = nodes.to_wire()}));
  }
  return groups;
}

IndexSet SequenceTable::raise_nodes(const IndexSet& nodes, Sequence sequence) {
  if (nodes.empty()) return {};
  const IndexRange bounds{nodes.get_ranges().front().first, nodes.get_ranges().back().end};
  IndexSet raised_nodes = nodes;
  for (auto group = groups_.begin(); group != groups_.end() && !raised_nodes.empty();) {
    if (!group->second.intersects(bounds)) {
      ++group;
      continue;
    }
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
