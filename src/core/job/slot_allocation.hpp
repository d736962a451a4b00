#pragma once

#include "core/topology/job_map.hpp"

namespace banyan {

// Splits a block whose nodes do not stay consecutive.
std::vector<wire::MapBlock> move_nodes(std::span<const wire::MapBlock> blocks,
                                       const std::function<NodeIndex(NodeIndex)>& get_target);

// Moves each node of `map`, in ascending order, to the next node that has enough free slots, so the
// job keeps its shape. free_slot_counts is indexed by node. Returns nullopt if the job does not
// fit.
std::optional<std::vector<wire::MapBlock>> allocate_slots(
    const JobMap& map, std::span<const uint32_t> free_slot_counts);

// Adds the ranks of `map` to rank_counts, which is indexed by node and grows as needed.
void add_rank_counts(const JobMap& map, std::vector<uint32_t>& rank_counts);

}  // namespace banyan
