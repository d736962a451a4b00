// The tables that `banyan run` prints.
#pragma once

#include <string>

#include "cli/plan/launch_plan.hpp"
#include "cli/results/run_result.hpp"

namespace banyan::cli {

// For --dry-run: one row per member, node and program.
std::string format_placement(const LaunchPlan& plan);

// One row per member, with its exit status and the cause.
std::string format_member_outcomes(const LaunchPlan& plan, const RunResult& result);

// What the ranks were doing when the time limit expired; empty after any other end.
std::string format_rank_states(const wire::JobFinishedT& job, std::string_view prefix = {});
std::string format_rank_states(const LaunchPlan& plan, const RunResult& result);

}  // namespace banyan::cli
