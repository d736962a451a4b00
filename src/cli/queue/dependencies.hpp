#pragma once

#include "cli/resident/tree_client.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {

// As in SubmitOptions.
struct Dependencies {
  std::vector<JobId> job_ids;
  std::string failure;
};

// Omits the jobs of `run --after` that have succeeded. Looks up on disk the jobs that the tree has
// forgotten, and throws UsageError for an unknown one.
Dependencies resolve_dependencies(TreeClient& tree, const std::string& tree_path,
                                  const std::vector<JobId>& job_ids);

}  // namespace banyan::cli
