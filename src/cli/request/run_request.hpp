#pragma once

#include <chrono>
#include <optional>
#include <set>
#include <string>

#include "cli/request/job_request.hpp"
#include "cli/request/tree_request.hpp"

namespace banyan::cli {

// The parsed command line of `banyan run`.
struct RunRequest {
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
  TreeRequest tree;
  JobRequest job;
  PlacementRequest placement;
  std::optional<std::string> report_path;
  std::optional<std::string> trace_path;
  std::optional<std::string> tree_path;
  std::optional<std::string> log_path;
  std::string job_name;
  std::vector<JobId> dependency_ids;
  int32_t priority = 0;
  uint32_t max_retry_count = 0;
  std::optional<uint32_t> universe_size;
  bool is_mpiexec = false;                  // by the name of the command
  bool has_program_file = false;            // --configfile or --multi-prog
  bool is_step = false;                     // tree_path is then the path of a reservation file
  std::set<std::string> step_option_names;  // those of a step's command line
  bool is_detached = false;
  bool returns_once_queued = false;
  bool has_labels = false;
  bool is_dry_run = false;
};

}  // namespace banyan::cli
