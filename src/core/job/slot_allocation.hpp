#pragma once

#include "core/topology/job_map.hpp"

namespace banyan {

// Splits a block whose nodes do not stay consecutive.
std::vector<wire::MapBlock> move_nodes(std::span<const wire::MapBlock> blocks,
                                       const std::function<NodeIndex(NodeIndex)>& get_target);

// Moves each node of `map`, in ascending order, to the next node that has enough free slots, so the
// job keeps its shape. If that fails and run_size is not 0, the nodes may exchange their rank
// counts, and number_ranks numbers the ranks again. free_slot_counts is indexed by node. Returns
// nullopt if the job does not fit.
std::optional<std::vector<wire::MapBlock>> allocate_slots(
    const JobMap& map, std::span<const uint32_t> free_slot_counts, uint32_t run_size = 0);

// Spreads the ranks of `map` over slot_counts, which is indexed by node. Returns nullopt if they do
// not fit, or run_size is 0.
std::optional<std::vector<wire::MapBlock>> reshape_map(const JobMap& map,
                                                       std::vector<uint32_t> slot_counts,
                                                       uint32_t run_size, bool keeps_node_count);

// As srun does: one rank to each node, then up to the next multiple of plane_size to each node in
// turn, as far as slot_counts allow. They must hold rank_count.
std::vector<uint32_t> spread_ranks(std::span<const uint32_t> slot_counts, uint32_t rank_count,
                                   uint32_t plane_size);

// Numbers up to run_size ranks of each node in turn. rank_counts starts at first_node.
std::vector<wire::MapBlock> number_ranks(NodeIndex first_node,
                                         std::span<const uint32_t> rank_counts, uint32_t run_size);

// Adds the ranks of `map` to rank_counts, which is indexed by node and grows as needed.
void add_rank_counts(const JobMap& map, std::vector<uint32_t>& rank_counts);

}  // namespace banyan
