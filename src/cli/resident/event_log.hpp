// Reads the event log that a tree's processes write (daemon/event_log_writer.hpp).
#pragma once

#include <map>
#include <set>
#include <string>

#include "cli/plan/launch_plan.hpp"

namespace banyan::cli {

// Absolute, and beside the tree file.
std::string get_event_log_path(const std::string& tree_path);

// The lines of the log files and of the root, if it answers, in the order of their times. With
// needs_latest_events, throws if a running root does not send its unwritten events.
std::set<std::string> read_tree_events(const std::string& tree_path,
                                       bool needs_latest_events = false);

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

// Removes each substitute line whose original is among `lines`, or that repeats another one.
void remove_redundant_substitutes(std::set<std::string>& lines);

}  // namespace banyan::cli
