#include "core/heartbeat/sequence_table.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "core/topology/node_set.hpp"

namespace banyan::membership {

SequenceTable SequenceTable::from_wire(const WireGroups* groups, IndexRange nodes) {
  SequenceTable table;
  if (groups == nullptr) return table;
  for (const wire::SequenceGroup* group : *groups) {
    if (!is_valid_sequence(group->sequence())) continue;
    table.raise_nodes(decode_node_set(group->nodes(), nodes), group->sequence());
  }
  return table;
}

std::vector<std::unique_ptr<wire::SequenceGroupT>> SequenceTable::to_wire(
    const IndexSet& ignored_nodes) const {
  std::map<Sequence, IndexSet> nodes_by_sequence;
  std::optional<Sequence> sequence;
  for (const Run& run : runs_) {
    if (ignored_nodes.find_next_absent(run.nodes.first) < run.nodes.end) sequence = run.sequence;
    if (sequence) nodes_by_sequence[*sequence].insert(run.nodes);
  }
  std::vector<std::unique_ptr<wire::SequenceGroupT>> groups;
  groups.reserve(nodes_by_sequence.size());
  for (const auto& [group_sequence, nodes] : nodes_by_sequence) {
    groups.push_back(std::make_unique<wire::SequenceGroupT>());
    groups.back()->sequence = group_sequence;
    groups.back()->nodes = encode_node_set(nodes);
  }
  return groups;
}

IndexSet SequenceTable::raise_nodes(const IndexSet& nodes, Sequence sequence) {
  SequenceTable other;
  other.runs_.reserve(nodes.get_ranges().size());
  for (const IndexRange range : nodes.get_ranges()) other.runs_.push_back({range, sequence});
  return merge_table(other);
}

void SequenceTable::append_run(const Run& run) {
  if (!runs_.empty() && runs_.back().nodes.end == run.nodes.first &&
      runs_.back().sequence == run.sequence) {
    runs_.back().nodes.end = run.nodes.end;
  } else {
    runs_.push_back(run);
  }
}

// Rebuilds only the runs that touch the span of `other`, so an answer costs the root its own size.
IndexSet SequenceTable::merge_table(const SequenceTable& other) {
  if (other.runs_.empty()) return {};
  const auto first_run = std::ranges::partition_point(
      runs_, [&](const Run& run) { return run.nodes.end < other.runs_.front().nodes.first; });
  const auto end_run = std::ranges::partition_point(
      runs_, [&](const Run& run) { return run.nodes.first <= other.runs_.back().nodes.end; });
  const std::span<const Run> window(first_run, end_run);
  std::array<std::span<const Run>, 2> inputs{window, other.runs_};
  SequenceTable merged;
  std::vector<IndexRange> raised_ranges;
  for (NodeIndex node = 0; !inputs[0].empty() || !inputs[1].empty();) {
    // Neither input changes its number between `node` and `end`.
    NodeIndex end = UINT32_MAX;
    const auto find_number = [&](std::span<const Run> runs) -> std::optional<Sequence> {
      if (runs.empty()) return std::nullopt;
      const bool has_begun = runs.front().nodes.first <= node;
      end = std::min(end, has_begun ? runs.front().nodes.end : runs.front().nodes.first);
      return has_begun ? std::optional(runs.front().sequence) : std::nullopt;
    };
    const auto old_sequence = find_number(inputs[0]);
    const auto sequence = std::max(old_sequence, find_number(inputs[1]));
    if (sequence) merged.append_run({{node, end}, *sequence});
    if (sequence != old_sequence) raised_ranges.push_back({node, end});
    node = end;
    for (auto& runs : inputs) {
      if (!runs.empty() && runs.front().nodes.end == end) runs = runs.subspan(1);
    }
  }
  if (raised_ranges.empty()) return {};
  runs_.insert(runs_.erase(first_run, end_run), merged.runs_.begin(), merged.runs_.end());
  return IndexSet::from_ranges(std::move(raised_ranges));
}

void SequenceTable::erase_before(Sequence sequence) {
  std::erase_if(runs_, [&](const Run& run) { return run.sequence < sequence; });
}

SequenceTable SequenceTable::select_nodes(const IndexSet& nodes) const {
  SequenceTable table;
  auto first_run = runs_.begin();
  for (const IndexRange range : nodes.get_ranges()) {
    first_run = std::ranges::partition_point(
        first_run, runs_.end(), [&](const Run& run) { return run.nodes.end <= range.first; });
    for (auto run = first_run; run != runs_.end() && run->nodes.first < range.end; ++run) {
      table.runs_.push_back(
          {{std::max(run->nodes.first, range.first), std::min(run->nodes.end, range.end)},
           run->sequence});
    }
  }
  return table;
}

SequenceTable SequenceTable::omit_node(NodeIndex node) const {
  return select_nodes(IndexSet::from_ranges({{0, node}, {node + 1, kNodeIndexLimit}}));
}

std::optional<Sequence> SequenceTable::find_sequence(NodeIndex node) const {
  const auto run = std::ranges::partition_point(
      runs_, [&](const Run& other) { return other.nodes.end <= node; });
  return run != runs_.end() && run->nodes.contains(node) ? std::optional(run->sequence)
                                                         : std::nullopt;
}

std::optional<Sequence> SequenceTable::find_max_sequence() const {
  if (runs_.empty()) return std::nullopt;
  return std::ranges::max(runs_, {}, &Run::sequence).sequence;
}

IndexSet SequenceTable::find_nodes_since(Sequence min_sequence) const {
  std::vector<IndexRange> ranges;
  for (const Run& run : runs_) {
    if (run.sequence >= min_sequence) ranges.push_back(run.nodes);
  }
  return IndexSet::from_ranges(std::move(ranges));
}

std::optional<Sequence> SequenceTable::find_common_sequence(const IndexSet& nodes,
                                                            uint32_t node_count) const {
  std::map<Sequence, uint32_t, std::greater<>> counts;
  for (const Run& run : select_nodes(nodes).runs_) counts[run.sequence] += run.nodes.size();
  uint32_t found_count = 0;
  for (const auto& [sequence, count] : counts) {
    found_count += count;
    if (found_count >= node_count) return sequence;
  }
  return std::nullopt;
}

}  // namespace banyan::membership
