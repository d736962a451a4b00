// Limits the root's bulk updates of records, such as the end of thousands of queued jobs.
//
// Deaths and fence outcomes share the log's batches with them, so bulk updates wait while the next
// batch is large.
#pragma once

#include <deque>

#include "core/control/announcer.hpp"

namespace banyan {

class LogThrottle {
 public:
  static constexpr std::chrono::milliseconds kPollInterval{2};

  explicit LogThrottle(Scheduler& scheduler) : timer_(scheduler) {}

  // Before this call, no task waits.
  void attach_announcer(const Announcer& announcer) { announcer_ = &announcer; }

  bool is_backlog_full() const { return announcer_ != nullptr && announcer_->is_backlog_full(); }

  // Runs `task` inline if the backlog allows it. Tasks run in order.
  void run_task(std::function<void()> task) {
    if (tasks_.empty() && !is_backlog_full()) {
      task();
      return;
    }
    tasks_.push_back(std::move(task));
    schedule_poll();
  }

 private:
  void schedule_poll() {
    timer_.start_unless_pending(kPollInterval, [this] {
      while (!tasks_.empty() && !is_backlog_full()) {
        const auto task = std::move(tasks_.front());
        tasks_.pop_front();
        task();
      }
      if (!tasks_.empty()) schedule_poll();
    });
  }

  const Announcer* announcer_ = nullptr;
  std::deque<std::function<void()>> tasks_;
  Timer timer_;
};

}  // namespace banyan
