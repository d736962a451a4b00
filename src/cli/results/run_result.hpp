#pragma once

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
  JobId job_id = 0;  // 0 for a phase of the tree
  std::string name;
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
  std::vector<PhaseEnd> phases;
  std::vector<ReceivedSpan> node_spans;
  std::map<JobId, wire::JobFinishedT> finished_jobs;  // incomplete if the root was lost
};

}  // namespace banyan::cli
