// Keeps the size of the members that --member-indexes reruns (core/admission/ensemble_sizes.hpp).
#pragma once

#include "cli/request/run_request.hpp"
#include "cli/resident/tree_client.hpp"

namespace banyan::cli {

// Identifies the command apart from --member-indexes. nullopt unless it is an ensemble that takes
// its size from the tree's slots.
std::optional<uint64_t> hash_ensemble_command(const RunRequest& request);

// The ranks of the whole ensemble at the command's last submission, if the tree has a record of it.
// Without one, throws UsageError if the size depends on nodes that are dead or drained.
std::optional<uint32_t> fetch_ensemble_rank_count(TreeClient& tree, uint64_t command_hash,
                                                  const PlacementRequest& request);

}  // namespace banyan::cli
