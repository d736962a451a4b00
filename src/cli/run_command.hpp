#pragma once

#include "cli/launch/entry_points.hpp"
#include "cli/plan/launch_plan.hpp"
#include "cli/request/run_request.hpp"

namespace banyan::cli {

// Everything but the tree. Opens the launcher's output files, without truncating them. Throws
// UsageError.
LaunchPlan plan_jobs(const RunRequest& request, const Placement& placement);

// Returns the exit status. Throws UsageError before anything is started.
int execute_run_command(RunRequest request, const EntryPoints& entry_points);

}  // namespace banyan::cli
