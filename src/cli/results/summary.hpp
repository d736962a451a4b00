// The tables that `banyan run` prints.
#pragma once

#include <string>

#include "cli/launch_plan.hpp"
#include "cli/results/run_result.hpp"

namespace banyan::cli {

// For --dry-run: one row per member, node and program.
std::string format_placement(const LaunchPlan& plan);

// One row per member, with its exit status and the cause.
std::string format_member_outcomes(const LaunchPlan& plan, const RunResult& result);

}  // namespace banyan::cli
