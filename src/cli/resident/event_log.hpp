// Reads the event log that a tree's processes write (daemon/event_log_writer.hpp).
#pragma once

#include <map>
#include <set>
#include <string>

#include "cli/plan/launch_plan.hpp"
#include "core/stored_queue/stored_queue.hpp"
#include "os/io/log_file.hpp"

namespace banyan::cli {

// Absolute, and beside the tree file.
std::string get_event_log_path(const std::string& tree_path);

// The lines of the log files and of the root, if it answers, in the order of their times. With
// needs_latest_events, throws if a running root does not send its unwritten events.
std::set<std::string> read_tree_events(const std::string& tree_path,
                                       bool needs_latest_events = false);

// The root's copy of the log. Throws if it does not send one within 5 s.
std::string fetch_root_log(const std::string& tree_path, os::LogSelection selection);

// The results in the tree's log files, and in its root's if is_tree_running. Omits the files that
// other users can write.
StoredOutcomes find_logged_results(const std::string& tree_path, bool is_tree_running);
// Those of job_ids, from the queue store or else from the log.
StoredOutcomes find_past_results(const std::string& tree_path, const std::set<JobId>& job_ids,
                                 bool is_tree_running);

// JSON lines without the last newline: the events of the plan's jobs and their steps, and those of
// the tree since the first of them. The last has EventLine::is_last.
std::string read_job_events(const std::string& tree_path, const LaunchPlan& plan);

// Removes each substitute line whose original is among `lines`, or that repeats another one.
void remove_redundant_substitutes(std::set<std::string>& lines);

}  // namespace banyan::cli
