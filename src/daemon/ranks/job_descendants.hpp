#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "core/base/types.hpp"
#include "daemon/ranks/fatal_signals.hpp"
#include "os/process/process.hpp"

namespace banyan {

// The descendants of a job's ranks on this node. With the ranks gone, each is an orphan (see
// os/process/descendants.hpp) or below one.
//
// The ranks of jobs that run at once differ in a tag: the amount by which their soft RLIMIT_LOCKS,
// which Linux does not enforce, is below the daemon's. A process can also get the tag 0 by
// resetting its limits, so for that tag BANYAN_JOB_ID decides, if it names an active job. An orphan
// of no job belongs to the last one that ends.
class JobDescendants {
 public:
  using ActiveTags = std::map<rlim_t, JobId>;

  // What the process group of a rank has been sent while the rank was running.
  enum class GroupState : uint8_t { kNotEnded, kEnding, kKilled };

  // An orphan that consumes what a rank wrote to a pipe or terminal, such as `tee` or a compressor.
  struct Filter {
    std::string name;
    std::optional<Rank> rank;
  };

  struct Survivors {
    std::optional<Filter> filter;     // one of those that remain
    bool has_ending_process = false;  // one dumps core, or is in a GroupState::kEnding group
    std::set<std::string> killed_writer_names;
  };

  // Adds the lowest free tag to active_tags, until the destruction.
  JobDescendants(JobId job_id, std::shared_ptr<ActiveTags> active_tags);
  JobDescendants(const JobDescendants&) = delete;
  JobDescendants& operator=(const JobDescendants&) = delete;
  ~JobDescendants() { active_tags_->erase(tag_); }

  void add_tag(os::ProcessOptions& options) const;
  // A process that only inherits this pipe is no filter.
  void add_input_pipe(ino_t inode_number) {
    input_pipes_.insert(inode_number);
    add_daemon_pipe(inode_number);
  }
  void add_daemon_pipe(ino_t inode_number) { daemon_pipes_.insert(inode_number); }

  void set_group_state(pid_t rank_pid, GroupState state) { group_states_[rank_pid] = state; }

  // SIGSTOP and SIGCONT reach every descendant. Another signal reaches the process groups of
  // `ranks` without spared_pids, core dumps and the filters, which end when their input does.
  void signal_processes(const std::vector<const os::Process*>& ranks, int signal_number,
                        const std::set<pid_t>& spared_pids);
  // Spares no filter. `members` are those of the group that exist before the signal.
  void signal_group(const os::Process& rank, int signal_number, std::span<const pid_t> members);
  // Call it before the signal that ends the job. A descendant that has left its rank's group, as
  // timeout(1) does, gets that signal only as an orphan, because its parent may forward it.
  void record_other_groups(std::span<const pid_t> rank_pids, int signal_number);
  bool has_unsignalled_descendants() const { return !unsignalled_pids_.empty(); }
  // Sends the signal that ends the job to the orphans that have missed it.
  void send_missed_signals();
  // Signals the background writers that were orphans before the job's end and have not got its
  // signal, without their filters. Returns their names.
  std::set<std::string> signal_background_writers(int signal_number) const;
  std::vector<pid_t> list_orphans() const;
  std::set<std::string> read_orphan_names() const;
  // Whether an orphan other than a filter still runs in a GroupState::kEnding group.
  bool has_ending_orphan() const;
  // Whether a descendant may have a rank's stdout or stderr open. Call it after the ranks' exits.
  bool has_output_holder();
  // The orphans, other than filters, that write to a rank's stdout or stderr or to a filter.
  std::vector<pid_t> list_background_writers() const;
  // Those of `pids` that dump core, which SIGKILL would truncate; none after
  // stop_sparing_core_dumps.
  std::set<pid_t> find_spared_core_dumps(std::span<const pid_t> pids) const;
  void stop_sparing_core_dumps() { spares_core_dumps_ = false; }
  // Kills the orphans, except filters, core dumps and, with spares_ending_groups, such groups.
  Survivors kill_orphans(bool spares_ending_groups);
  // Returns the number of orphans. Repeat until it is 0.
  size_t kill_all() const;

 private:
  bool is_own_orphan(pid_t pid) const;
  // `members` is an orphan's process tree.
  bool is_filter(std::span<const pid_t> members) const;
  // nullopt if the process has left its rank's group.
  std::optional<GroupState> find_group_state(pid_t pid) const;
  bool is_ending_group(pid_t group_id) const;

  JobId job_id_;
  std::shared_ptr<ActiveTags> active_tags_;
  rlim_t tag_ = 0;
  rlimit inherited_limit_{};
  std::set<ino_t> input_pipes_;
  std::set<ino_t> daemon_pipes_;              // between the daemon and the ranks
  std::map<pid_t, GroupState> group_states_;  // by group id, also after the leader's exit
  std::set<pid_t> filters_;  // one stays a filter while it works on the input that it has read
  std::optional<std::set<ino_t>> output_pipes_;  // cached by has_output_holder
  FatalSignals fatal_signals_;
  // As record_other_groups has found them, below running ranks and among the orphans.
  std::set<pid_t> unsignalled_pids_;
  std::set<pid_t> background_group_ids_;
  int ending_signal_number_ = 0;
  bool spares_core_dumps_ = true;
};

}  // namespace banyan
