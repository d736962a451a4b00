#include "pmi/job_layout.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>

namespace banyan::pmi {
namespace {

// The blocks with node ids for first_node. Joins those that only a gap in the job's nodes
// separates.
std::vector<wire::MapBlock> renumber_blocks(const JobMap& map) {
  std::vector<wire::MapBlock> blocks;
  for (const wire::MapBlock& block : map.get_blocks()) {
    const uint32_t node_id = get_node_id(map, block.first_node());
    if (!blocks.empty() && blocks.back().first_node() + blocks.back().node_count() == node_id &&
        blocks.back().ranks_per_node() == block.ranks_per_node()) {
      blocks.back() = {blocks.back().first_node(), blocks.back().node_count() + block.node_count(),
                       block.ranks_per_node()};
    } else {
      blocks.emplace_back(node_id, block.node_count(), block.ranks_per_node());
    }
  }
  return blocks;
}

std::optional<std::string> format_blocks(std::span<const wire::MapBlock> blocks, size_t max_size) {
  std::string text = "(vector";
  for (const wire::MapBlock& block : blocks) {
    text +=
        fmt::format(",({},{},{})", block.first_node(), block.node_count(), block.ranks_per_node());
    if (text.size() >= max_size) return std::nullopt;
  }
  return text + ')';
}

}  // namespace

uint32_t get_node_id(const JobMap& map, NodeIndex node) { return map.get_job_node_index(node); }

std::optional<std::string> format_process_mapping(const JobMap& map, size_t max_size) {
  return format_blocks(renumber_blocks(map), max_size);
}

std::optional<std::string> format_periodic_process_mapping(const JobMap& map) {
  const std::vector<wire::MapBlock> blocks = renumber_blocks(map);
  const auto round = std::ranges::find(blocks, 0U, &wire::MapBlock::first_node);
  const auto repeats_round = [&](const wire::MapBlock& block) {
    const bool is_truncated = &block == &blocks.back() && block.node_count() < round->node_count();
    return block.first_node() == round->first_node() &&
           block.ranks_per_node() == round->ranks_per_node() &&
           (block.node_count() == round->node_count() || is_truncated);
  };
  if (!std::all_of(round, blocks.end(), repeats_round)) return std::nullopt;
  return format_blocks({blocks.begin(), round + 1}, kMaxProcessMappingSize);
}

std::vector<Rank> get_node_leaders(const JobMap& map) {
  std::vector<Rank> leaders;
  IndexSet seen_nodes;
  Rank first_rank = 0;
  for (const wire::MapBlock& block : map.get_blocks()) {
    const IndexSet nodes({block.first_node(), block.first_node() + block.node_count()});
    for (const NodeIndex node : (nodes - seen_nodes).to_vector()) {
      leaders.push_back(first_rank + (node - block.first_node()) * block.ranks_per_node());
    }
    seen_nodes |= nodes;
    first_rank += block.node_count() * block.ranks_per_node();
  }
  return leaders;
}

uint32_t get_mpich_node_id(const JobMap& map, Rank leader) {
  const std::vector<Rank> leaders = get_node_leaders(map);
  return std::ranges::lower_bound(leaders, leader) - leaders.begin();
}

uint32_t get_program_index(const std::vector<std::unique_ptr<wire::ProgramT>>& programs,
                           Rank rank) {
  const auto has_rank = [rank](const auto& program) {
    return IndexSet::from_wire(program->ranks).contains(rank);
  };
  return std::ranges::find_if(programs, has_rank) - programs.begin();
}

}  // namespace banyan::pmi
