#include "core/job/slot_allocation.hpp"

#include <algorithm>
#include <map>
#include <numeric>

namespace banyan {
namespace {

// Assigns each of `nodes` to the next node in ascending order that has enough slots, and sets that
// node's count to 0. rank_counts and targets are indexed by the nodes of `nodes`.
bool assign_nodes(std::span<const NodeIndex> nodes, std::span<const uint32_t> rank_counts,
                  std::vector<uint32_t>& free_counts, std::vector<NodeIndex>& targets) {
  NodeIndex target = 0;
  for (const NodeIndex node : nodes) {
    while (target < free_counts.size() && free_counts[target] < rank_counts[node]) ++target;
    if (target == free_counts.size()) return false;
    free_counts[target] = 0;
    targets[node] = target++;
  }
  return true;
}

// Sets all but the node_count largest of slot_counts to 0. Returns false if fewer are positive.
bool keep_largest_nodes(std::vector<uint32_t>& slot_counts, size_t node_count) {
  std::vector<NodeIndex> nodes(slot_counts.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  std::erase_if(nodes, [&](NodeIndex node) { return slot_counts[node] == 0; });
  if (nodes.size() < node_count) return false;
  std::ranges::stable_sort(nodes, std::greater<>(),
                           [&](NodeIndex node) { return slot_counts[node]; });
  for (const NodeIndex node : std::span(nodes).subspan(node_count)) slot_counts[node] = 0;
  return true;
}

}  // namespace

std::vector<wire::MapBlock> move_nodes(std::span<const wire::MapBlock> blocks,
                                       const std::function<NodeIndex(NodeIndex)>& get_target) {
  std::vector<wire::MapBlock> moved_blocks;
  for (const wire::MapBlock& block : blocks) {
    for (uint32_t offset = 0; offset < block.node_count(); ++offset) {
      append_node_ranks(moved_blocks, get_target(block.first_node() + offset),
                        block.ranks_per_node());
    }
  }
  return moved_blocks;
}

std::vector<uint32_t> spread_ranks(std::span<const uint32_t> slot_counts, uint32_t rank_count,
                                   uint32_t plane_size) {
  std::vector<uint32_t> counts(slot_counts.size());
  for (uint32_t round = 0; rank_count > 0; ++round) {
    for (size_t node = 0; node < counts.size(); ++node) {
      const uint32_t limit = std::min(std::max(round * plane_size, 1U), slot_counts[node]);
      const uint32_t added_count = std::min(limit - counts[node], rank_count);
      counts[node] += added_count;
      rank_count -= added_count;
    }
  }
  return counts;
}

std::vector<wire::MapBlock> number_ranks(NodeIndex first_node,
                                         std::span<const uint32_t> rank_counts, uint32_t run_size) {
  std::vector<wire::MapBlock> blocks;
  const uint32_t max_count = std::ranges::max(rank_counts);
  for (uint32_t offset = 0; offset < max_count; offset += run_size) {
    for (uint32_t index = 0; index < rank_counts.size(); ++index) {
      const uint32_t count = rank_counts[index];
      if (count <= offset) continue;
      append_node_ranks(blocks, first_node + index, std::min(count - offset, run_size));
    }
  }
  return blocks;
}

void add_rank_counts(const JobMap& map, std::vector<uint32_t>& rank_counts) {
  for (const wire::MapBlock& block : map.get_blocks()) {
    const NodeIndex end = block.first_node() + block.node_count();
    if (rank_counts.size() < end) rank_counts.resize(end);
    for (NodeIndex node = block.first_node(); node < end; ++node) {
      rank_counts[node] += block.ranks_per_node();
    }
  }
}

std::optional<std::vector<wire::MapBlock>> allocate_slots(
    const JobMap& map, std::span<const uint32_t> free_slot_counts, uint32_t run_size) {
  std::vector<uint32_t> rank_counts;
  add_rank_counts(map, rank_counts);
  std::vector<NodeIndex> targets(rank_counts.size());
  const std::vector<NodeIndex> nodes = map.get_all_nodes().to_vector();
  std::vector<uint32_t> free_counts(free_slot_counts.begin(), free_slot_counts.end());
  if (assign_nodes(nodes, rank_counts, free_counts, targets)) {
    return move_nodes(map.get_blocks(), [&](NodeIndex node) { return targets[node]; });
  }
  if (run_size == 0) return std::nullopt;
  // With the largest first, no choice takes a node that a later one needs more.
  std::map<uint32_t, std::vector<NodeIndex>, std::greater<>> nodes_by_rank_count;
  for (const NodeIndex node : nodes) nodes_by_rank_count[rank_counts[node]].push_back(node);
  free_counts.assign(free_slot_counts.begin(), free_slot_counts.end());
  std::vector<uint32_t> target_counts(free_counts.size());
  for (const auto& [rank_count, group] : nodes_by_rank_count) {
    if (!assign_nodes(group, rank_counts, free_counts, targets)) return std::nullopt;
    for (const NodeIndex node : group) target_counts[targets[node]] = rank_count;
  }
  return number_ranks(/*first_node=*/0, target_counts, run_size);
}

std::optional<std::vector<wire::MapBlock>> reshape_map(const JobMap& map,
                                                       std::vector<uint32_t> slot_counts,
                                                       uint32_t run_size, bool keeps_node_count) {
  const uint32_t rank_count = map.get_rank_count();
  if (run_size == 0 || rank_count == 0 ||
      (keeps_node_count && !keep_largest_nodes(slot_counts, map.get_all_nodes().size())) ||
      std::reduce(slot_counts.begin(), slot_counts.end()) < rank_count) {
    return std::nullopt;
  }
  return number_ranks(/*first_node=*/0, spread_ranks(slot_counts, rank_count, /*plane_size=*/1),
                      run_size);
}

}  // namespace banyan
