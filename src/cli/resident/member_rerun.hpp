// Keeps the size of the members that --member-indexes reruns (core/admission/ensemble_sizes.hpp).
#pragma once

#include "cli/request/run_request.hpp"
#include "cli/resident/tree_client.hpp"

namespace banyan::cli {

struct EnsembleKey {
  uint64_t command_hash = 0;  // of the command apart from --member-indexes
  uint64_t counts_hash = 0;   // of only the options that determine its size on given slots
};

// nullopt unless the command is an ensemble that takes its size from the tree's slots.
std::optional<EnsembleKey> hash_ensemble_command(const RunRequest& request);

// The ranks of the whole ensemble at the command's last submission. For a command without a record,
// those of the last whole ensemble with its counts_hash, if there is one.
std::optional<uint32_t> fetch_ensemble_rank_count(TreeClient& tree, const EnsembleKey& key);

}  // namespace banyan::cli
