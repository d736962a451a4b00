#include "pmi/job_layout.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace banyan::pmi {

uint32_t get_node_id(const JobMap& map, NodeIndex node) { return map.get_job_node_index(node); }

std::optional<std::string> format_process_mapping(const JobMap& map) {
  std::string text = "(vector";
  for (const wire::MapBlock& block : map.get_blocks()) {
    text += fmt::format(",({},{},{})", get_node_id(map, block.first_node()), block.node_count(),
                        block.ranks_per_node());
    if (text.size() >= kMaxProcessMappingSize) return std::nullopt;
  }
  return text + ')';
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

uint32_t get_program_index(const std::vector<std::unique_ptr<wire::ProgramT>>& programs,
                           Rank rank) {
  const auto has_rank = [rank](const auto& program) {
    return IndexSet::from_wire(program->ranks).contains(rank);
  };
  return std::ranges::find_if(programs, has_rank) - programs.begin();
}

}  // namespace banyan::pmi
