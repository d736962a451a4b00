#include "core/topology/job_map.hpp"

#include <xxhash.h>

#include <algorithm>

namespace banyan {

std::optional<JobMap> JobMap::from_blocks(std::span<const wire::MapBlock> blocks) {
  if (blocks.empty()) return std::nullopt;
  JobMap map;
  for (const auto& block : blocks) {
    if (block.node_count() == 0 || block.ranks_per_node() == 0 ||
        uint64_t{block.first_node()} + block.node_count() > kNodeIndexLimit ||
        block.ranks_per_node() > kMaxRanksPerNode) {
      return std::nullopt;
    }
    map.blocks_.push_back(block);
    map.first_ranks_.push_back(map.get_rank_count() + block.node_count() * block.ranks_per_node());
    map.nodes_.insert({block.first_node(), block.first_node() + block.node_count()});
    if (map.get_rank_count() > kMaxNodeCount * kMaxRanksPerNode) return std::nullopt;
  }
  return map;
}

size_t JobMap::find_block_index(Rank rank) const {
  return std::ranges::upper_bound(first_ranks_, rank) - first_ranks_.begin() - 1;
}

IndexRange JobMap::find_run(Rank rank) const {
  const size_t index = find_block_index(rank);
  const uint32_t run_size = blocks_[index].ranks_per_node();
  const Rank first = rank - (rank - first_ranks_[index]) % run_size;
  return {first, first + run_size};
}

NodeIndex JobMap::get_node(Rank rank) const {
  const size_t index = find_block_index(rank);
  return blocks_[index].first_node() +
         (rank - first_ranks_[index]) / blocks_[index].ranks_per_node();
}

IndexSet JobMap::get_nodes(const IndexSet& ranks) const {
  std::vector<IndexRange> nodes;
  for (size_t index = 0; index < blocks_.size(); ++index) {
    const IndexSet block_ranks = IndexSet({first_ranks_[index], first_ranks_[index + 1]}) & ranks;
    for (const IndexRange range : block_ranks.get_ranges()) {
      nodes.push_back({get_node(range.first), get_node(range.end - 1) + 1});
    }
  }
  return IndexSet::from_ranges(std::move(nodes));
}

IndexSet JobMap::get_ranks(const IndexSet& nodes) const {
  IndexSet ranks;
  for (size_t index = 0; index < blocks_.size(); ++index) {
    const auto& block = blocks_[index];
    const IndexRange block_range{block.first_node(), block.first_node() + block.node_count()};
    if (!nodes.intersects(block_range)) continue;
    const auto get_first_rank = [&](NodeIndex node) {
      return first_ranks_[index] + (node - block.first_node()) * block.ranks_per_node();
    };
    const IndexSet block_nodes = IndexSet(block_range) & nodes;
    for (const IndexRange range : block_nodes.get_ranges()) {
      ranks.insert({get_first_rank(range.first), get_first_rank(range.end)});
    }
  }
  return ranks;
}

std::vector<uint32_t> JobMap::count_node_ranks() const {
  if (nodes_.empty()) return {};
  const NodeIndex first_node = nodes_.get_ranges().front().first;
  std::vector<uint32_t> counts(nodes_.get_ranges().back().end - first_node);
  for (const wire::MapBlock& block : blocks_) {
    const auto block_counts =
        std::span(counts).subspan(block.first_node() - first_node, block.node_count());
    for (uint32_t& count : block_counts) count += block.ranks_per_node();
  }
  std::erase(counts, 0U);
  return counts;
}

uint64_t JobMap::get_hash() const {
  return XXH64(blocks_.data(), blocks_.size() * sizeof(wire::MapBlock), 0);
}

void append_node_ranks(std::vector<wire::MapBlock>& blocks, NodeIndex node, uint32_t rank_count) {
  if (blocks.empty() || blocks.back().ranks_per_node() != rank_count ||
      blocks.back().first_node() + blocks.back().node_count() != node) {
    blocks.emplace_back(node, 1, rank_count);
  } else {
    blocks.back() = {blocks.back().first_node(), blocks.back().node_count() + 1, rank_count};
  }
}

std::vector<wire::MapBlock> renumber_nodes(
    std::vector<wire::MapBlock> blocks, const std::function<NodeIndex(NodeIndex)>& get_new_index) {
  for (wire::MapBlock& block : blocks) {
    block = {get_new_index(block.first_node()), block.node_count(), block.ranks_per_node()};
  }
  return blocks;
}

}  // namespace banyan
