// The subcommands that use a resident tree. Each returns the exit status.
#pragma once

#include "cli/launch/entry_points.hpp"
#include "cli/request/run_request.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {

struct StartRequest {
  TreeRequest tree;
  std::optional<uint32_t> slots_per_node;
  uint32_t spare_node_count = 0;
};

struct StatusDetail {
  bool has_ranks = false;
  bool has_stacks = false;  // implies has_ranks
};

int execute_start_command(const std::string& tree_path, const StartRequest& request,
                          const EntryPoints& entry_points);
int execute_stop_command(const std::string& tree_path);
// The exit status is that of the first job that failed.
int execute_wait_command(const std::string& tree_path, const std::vector<JobId>& job_ids,
                         const std::optional<std::string>& report_path);
int execute_kill_command(const std::string& tree_path, const std::vector<JobId>& job_ids,
                         int signal_number);
// Without tree_path: every tree of this user whose root is on this machine.
int execute_status_command(const std::optional<std::string>& tree_path, StatusDetail detail,
                           bool is_json);
// Prints the log of a tree, running or not, or without tree_path the file of `run --log`.
int execute_log_command(const std::optional<std::string>& tree_path, const std::string& log_path,
                        bool is_json);

}  // namespace banyan::cli
