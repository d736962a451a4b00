#pragma once

#include <sys/types.h>

#include <asio/steady_timer.hpp>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "os/scheduling/scheduling.hpp"

namespace banyan {

// Keeps computing ranks from starving the heartbeats of a daemon that may not raise its own
// priority. It gives them SCHED_IDLE, which cannot be undone and lets other processes starve them.
// So it acts only once they exceed os::find_rank_thread_limit, but before they compute: a starved
// daemon cannot.
//
// When many threads wake at once, the scheduler first makes up for the time that each has once
// waited, whatever their weights. With kernel.sched_autogroup_enabled, it does so within a session.
// So the daemon also leaves the session of these and all later ranks.
class StarvationGuard {
 public:
  // Returns nullopt if the node has no job.
  using RankLister = std::function<std::optional<std::vector<pid_t>>()>;

  StarvationGuard(asio::io_context& io_context, RankLister list_ranks)
      : timer_(io_context), list_ranks_(std::move(list_ranks)) {}

  // Call it before a job's ranks start. It watches until the node has no job.
  void start_watching(uint32_t machine_node_count);
  // Returns whether ranks must start with SCHED_IDLE, if this node has rank_count of them.
  bool prepare_start(uint32_t rank_count);

 private:
  bool exceeds_limit(uint64_t thread_count) const {
    return thread_limit_ && thread_count * machine_node_count_ > *thread_limit_;
  }
  void leave_session();
  void schedule_check();
  void check_ranks();
  bool has_too_many_threads(std::span<const pid_t> rank_pids) const;

  asio::steady_timer timer_;
  RankLister list_ranks_;
  std::optional<uint64_t> thread_limit_ = os::find_rank_thread_limit();
  uint32_t machine_node_count_ = 1;
  bool has_own_session_ = false;
  bool is_watching_ = false;
};

}  // namespace banyan
