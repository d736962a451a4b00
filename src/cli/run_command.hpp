#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "cli/command_line.hpp"
#include "cli/job_request.hpp"
#include "cli/tree_request.hpp"

namespace banyan::cli {

// The parsed command line of `banyan run`.
struct RunRequest {
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
  TreeRequest tree;
  JobRequest job;
  std::optional<uint32_t> rank_count;
  std::optional<uint32_t> ranks_per_node;
  std::optional<std::string> report_path;
  bool has_labels = false;
  std::optional<std::string> tree_path;
  bool is_detached = false;
};

// Returns the exit status. Throws UsageError before anything is started.
int execute_run_command(const RunRequest& request, const EntryPoints& entry_points);

}  // namespace banyan::cli
