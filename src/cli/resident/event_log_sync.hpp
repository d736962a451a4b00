// What a command confirms is on a disk, or the command says that it is not.
//
// The root appends each submission and result to its log before a command learns of it, but never
// syncs: a process cannot exit during a sync, so a slow disk would delay the detection of its
// death. The command finds those lines and syncs their file. If the root writes on another host, or
// cannot write, the command appends substitute lines beside its own tree file.
#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "cli/resident/tree_file.hpp"
#include "core/base/event_log.hpp"
#include "core/base/host_name_table.hpp"
#include "os/io/file_descriptor.hpp"
#include "wire/launcher_generated.h"

namespace banyan::cli {

class EventLogSync {
 public:
  static constexpr std::chrono::seconds kTimeout{4};
  // For a command that has got a termination signal or reached its time limit.
  static constexpr std::chrono::seconds kShortTimeout{1};

  // Opens the tree file's directory, which may be renamed while the command waits.
  explicit EventLogSync(const std::string& tree_path);

  // `hosts` is indexed by node.
  void set_tree(const TreeFile& tree, const std::vector<std::string>& hosts);
  void add_submission(JobId job_id, uint64_t submission_id);
  // Ignores a result that no root has decided.
  void add_result(const wire::JobFinishedT& result);
  // Syncs the log with the added events. After a failure, or after `timeout`, it prints why it has
  // not.
  void sync_log(std::chrono::seconds timeout = kTimeout) const;
  // Runs `task`, which returns 0 or an errno value, in a child process. It gets the current path of
  // the command's tree file. Returns why that has failed or timed out.
  std::optional<std::string> run_file_task(const std::function<int(const std::string&)>& task,
                                           std::chrono::seconds timeout = kTimeout) const;

 private:
  // Both run in the child process.
  std::string find_tree_path() const;
  int write_events() const;

  std::string tree_path_;  // absolute
  os::FileDescriptor directory_;
  std::string original_path_;
  uint64_t first_root_incarnation_ = 0;
  HostNameTable hosts_;
  std::vector<Event> events_;
};

// For `banyan stop`: appends the events of `content` that the log of tree_path lacks. Prints those
// that it cannot write to stderr, and returns false if that fails too.
bool save_unwritten_events(const std::string& tree_path, const std::string& content);

}  // namespace banyan::cli
