// Reads the event log that a tree's processes write (daemon/event_log_writer.hpp).
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cli/plan/launch_plan.hpp"

namespace banyan::cli {

// Absolute, and beside the tree file.
std::string get_event_log_path(const std::string& tree_path);

// Makes the event log and the names in its directory outlive a power loss of this host. Returns
// after at most 0.5 s.
void sync_event_log(const std::string& tree_path);

// Appends the events of `content` that the log at `path` lacks. Returns those that it cannot write.
std::string append_missing_events(const std::string& path, const std::string& content);

// As append_missing_events, but prints the remaining events to stderr.
// Returns false if neither the log nor stderr is writable.
bool save_unwritten_events(const std::string& tree_path, const std::string& content);

// Prints the log of a tree, running or not, or without tree_path the file of `run --log`.
int execute_log_command(const std::optional<std::string>& tree_path, const std::string& log_path,
                        bool is_json);

struct LoggedResult {
  int exit_status = 0;
  std::string message;
};

// The results in the tree's log files, and in its root's if is_tree_running. Omits the files that
// other users can write.
std::map<JobId, LoggedResult> find_logged_results(const std::string& tree_path,
                                                  bool is_tree_running);

// JSON lines without the last newline: the events of the plan's jobs, and those of the tree since
// the first of them.
std::string read_job_events(const std::string& tree_path, const LaunchPlan& plan);

}  // namespace banyan::cli
