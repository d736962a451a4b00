#pragma once

#include <string>

#include "cli/plan/launch_plan.hpp"
#include "cli/results/run_result.hpp"

namespace banyan::cli {

// The timeline in Chrome's Trace Event Format, in microseconds since `start_time`. Each member is a
// process. Its thread 0 has the phases, and thread N + 1 the spans of node N.
std::string format_trace(const LaunchPlan& plan, const RunResult& result,
                         std::chrono::steady_clock::time_point start_time);

}  // namespace banyan::cli
