#pragma once

#include <array>
#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "core/base/types.hpp"
#include "wire/launcher_generated.h"

namespace banyan::cli {

struct Outcome {
  int exit_status = 0;
  std::string reason;
};

struct PhaseEnd {
  // In the report and the trace.
  std::string get_name() const {
    constexpr std::array kNames{"tree_committed", "admitted", "prepared",
                                "started",        "",         "finished"};
    return phase == wire::Phase::Fence ? fence_label : kNames.at(static_cast<size_t>(phase));
  }

  JobId job_id = 0;  // 0 for a phase of the tree
  wire::Phase phase{};
  std::string fence_label;
  std::chrono::steady_clock::time_point time = std::chrono::steady_clock::now();
};

struct ReceivedSpan {
  wire::NodeSpanT span;
  std::chrono::steady_clock::time_point arrival_time = std::chrono::steady_clock::now();
};

struct RunResult {
  wire::JobFinishedT get_job_result(JobId job_id) const {
    const auto entry = finished_jobs.find(job_id);
    if (entry != finished_jobs.end()) return entry->second;
    return {.job_id = job_id,
            .exit_status = kLaunchFailureStatus,
            .reason = "the root daemon was lost"};
  }

  Outcome outcome;  // of the first failure
  bool has_log_failed = false;
  bool is_interrupted = false;  // by a termination signal
  std::vector<PhaseEnd> phases;
  std::vector<ReceivedSpan> node_spans;
  std::map<JobId, wire::JobFinishedT> finished_jobs;  // incomplete if the root was lost
};

}  // namespace banyan::cli
