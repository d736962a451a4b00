#pragma once

#include <vector>

#include "cli/command_line.hpp"
#include "cli/line_assembler.hpp"
#include "cli/run_result.hpp"
#include "wire/job_spec_generated.h"
#include "wire/tree_spec_generated.h"

namespace banyan::cli {

struct LaunchPlan {
  wire::TreeSpecT tree;
  std::vector<wire::JobSpecT> jobs;
  LineOptions line_options;
};

void set_signals_blocked(bool is_blocked);

// Forks a root, runs the jobs on a new tree, and returns once the tree's local processes are gone.
// The caller must have one thread.
RunResult run_cold_launch(const LaunchPlan& plan, const EntryPoints& entry_points);

}  // namespace banyan::cli
