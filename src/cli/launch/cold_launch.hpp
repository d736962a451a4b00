#pragma once

#include "cli/launch/entry_points.hpp"
#include "cli/plan/launch_plan.hpp"
#include "cli/results/run_result.hpp"

namespace banyan::cli {

void set_signals_blocked(bool is_blocked);

// Forks a root, runs the jobs on a new tree, and returns once the tree's local processes are gone,
// or at once if jobs on remote hosts have succeeded. The caller must have one thread.
RunResult run_cold_launch(LaunchPlan& plan, const EntryPoints& entry_points);

}  // namespace banyan::cli
