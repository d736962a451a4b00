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
class StarvationGuard {
 public:
  // Returns nullopt if the node has no job.
  using RankLister = std::function<std::optional<std::vector<pid_t>>()>;

  StarvationGuard(asio::io_context& io_context, RankLister list_ranks)
      : timer_(io_context), list_ranks_(std::move(list_ranks)) {}

  // Call it before a job's ranks start. It watches until the node has no job.
  void start_watching(uint32_t machine_node_count);
  // Whether ranks must start with SCHED_IDLE, if this node has that many.
  bool exceeds_limit(uint64_t thread_count) const {
    return thread_limit_ && thread_count * machine_node_count_ > *thread_limit_;
  }
  // Schedules the daemon apart from the ranks that it has started so far. It works only once.
  void leave_session();

 private:
  void schedule_check();
  void check_ranks();
  bool has_too_many_threads(std::span<const pid_t> rank_pids) const;

  asio::steady_timer timer_;
  RankLister list_ranks_;
  std::optional<uint64_t> thread_limit_ = os::find_rank_thread_limit();
  uint32_t machine_node_count_ = 1;
  size_t previous_rank_count_ = 0;  // at the last check
  bool has_own_session_ = false;
  bool is_watching_ = false;
};

}  // namespace banyan
