#pragma once

#include <sys/types.h>

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <functional>
#include <vector>

#include "core/base/scheduler.hpp"

namespace banyan::cli {

std::vector<pid_t> list_child_processes();

// Reaps the launcher's children: the root, and the local watchdogs and other orphans that it adopts
// as a subreaper.
class ChildReaper {
 public:
  struct Options {
    pid_t root_pid = 0;
    // Children from before the launcher was executed, such as a shell's process substitution.
    std::vector<pid_t> inherited_pids;
    // Whether orphans that run another program are the job's. With ssh they may be connection
    // masters, which are meant to persist.
    bool owns_all_orphans = false;
    // Whether they get time to exit. A killed srun has a child that cancels its step.
    bool waits_for_all_orphans = false;
  };

  ChildReaper(asio::io_context& context, Scheduler& scheduler, Options options);

  void kill_root() const;
  // Calls on_finished once the tree's local processes are gone. Kills them if none exits for a few
  // seconds, and stops waiting for those that SIGKILL does not end.
  void wait_for_children(std::function<void()> on_finished);

 private:
  void watch_children();
  void reap_children();
  void poll_children(Duration idle_time);
  void finish_waiting();

  Options options_;
  asio::signal_set child_signal_;
  Timer poll_timer_;
  std::function<void()> on_finished_;
};

}  // namespace banyan::cli
