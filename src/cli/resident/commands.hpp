// The subcommands that use a resident tree. Each returns the exit status.
#pragma once

#include "cli/launch/entry_points.hpp"
#include "cli/request/run_request.hpp"
#include "core/base/types.hpp"
#include "queue_store/queue_directory.hpp"

namespace banyan::cli {

struct StartRequest {
  TreeRequest tree;
  std::optional<uint32_t> slots_per_node;
  uint32_t spare_node_count = 0;
};

// What `start --resume` has read, once the previous tree has ended.
struct ResumedQueue {
  QueueOwner previous_owner;
  std::optional<uint64_t> stale_incarnation;  // of the first root in the tree file, if that exists
  std::string records;
};

struct StatusDetail {
  bool has_ranks = false;
  bool has_stacks = false;  // implies has_ranks
};

// With load_queue, the tree continues the queue of its predecessor.
int execute_start_command(
    const std::string& tree_path, const StartRequest& request, const EntryPoints& entry_points,
    const std::function<ResumedQueue(const std::string& file_path)>& load_queue = {});
int execute_stop_command(const std::string& tree_path, bool keeps_queue);
// The exit status is that of the first job that failed. With waits_for_any, it prints the first job
// that has finished, and returns its status.
int execute_wait_command(const std::string& tree_path, std::vector<JobId> job_ids,
                         const std::optional<std::string>& report_path, bool waits_for_any);
// With `name`: the unfinished jobs of that name, among job_ids unless that is empty.
int execute_kill_command(const std::string& tree_path, std::vector<JobId> job_ids,
                         const std::optional<std::string>& name, int signal_number);
// Without tree_path: every tree of this user whose root is on this machine.
int execute_status_command(const std::optional<std::string>& tree_path, StatusDetail detail,
                           bool is_json);
// Prints the log of a tree, running or not, or without tree_path the file of `run --log`.
int execute_log_command(const std::optional<std::string>& tree_path, const std::string& log_path,
                        bool is_json, bool follows);

}  // namespace banyan::cli
