// A job's placement in the terms of PMI-1 and PMIx.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/topology/job_map.hpp"

namespace banyan::pmi {

// MPICH 4.0 overruns a buffer on a longer PMI_process_mapping.
inline constexpr size_t kMaxProcessMappingSize = 673;

// MPI libraries number a job's nodes from 0 without gaps, whichever nodes of the tree it uses.
uint32_t get_node_id(const JobMap& map, NodeIndex node);

// The value of PMI_process_mapping and PMIX_ANL_MAP, or nullopt if it is longer than `max_size`.
std::optional<std::string> format_process_mapping(const JobMap& map,
                                                  size_t max_size = kMaxProcessMappingSize);

// The same up to the first full round of a cyclic placement, or nullopt if later rounds differ.
// MPICH repeats that round, but Intel MPI puts all remaining ranks on node 0.
std::optional<std::string> format_periodic_process_mapping(const JobMap& map);

// The lowest rank of each node, ascending.
std::vector<Rank> get_node_leaders(const JobMap& map);

// MPICH numbers the nodes in the order of their lowest ranks. `leader` is one of those.
uint32_t get_mpich_node_id(const JobMap& map, Rank leader);

// The index of the first program that has `rank`, which is its MPI_APPNUM.
uint32_t get_program_index(const std::vector<std::unique_ptr<wire::ProgramT>>& programs, Rank rank);

}  // namespace banyan::pmi
