#pragma once

#include "cli/request/run_request.hpp"

namespace banyan::cli {

// Determines the rank counts of the job and its programs, for cold launches and resident trees
// alike. tree_hosts is as in apply_slurm_counts. Throws UsageError.
void resolve_job_size(RunRequest& request, HostList& tree_hosts);

}  // namespace banyan::cli
