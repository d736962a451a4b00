#include "core/job/slot_allocation.hpp"

namespace banyan {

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
    const JobMap& map, std::span<const uint32_t> free_slot_counts) {
  std::vector<uint32_t> rank_counts;
  add_rank_counts(map, rank_counts);
  std::vector<NodeIndex> targets(rank_counts.size());
  NodeIndex target = 0;
  for (const NodeIndex node : map.get_all_nodes().to_vector()) {
    while (target < free_slot_counts.size() && free_slot_counts[target] < rank_counts[node]) {
      ++target;
    }
    if (target == free_slot_counts.size()) return std::nullopt;
    targets[node] = target++;
  }
  return move_nodes(map.get_blocks(), [&](NodeIndex node) { return targets[node]; });
}

}  // namespace banyan
