#pragma once

#include "core/heartbeat/timing.hpp"

namespace banyan::membership {

// Runs a task at once after a quiet period, and otherwise once per kBatchDelay.
class Throttle {
 public:
  Throttle(Scheduler& scheduler, std::function<void()> task)
      : scheduler_(scheduler), task_(std::move(task)), timer_(scheduler) {}

  // The task never runs inline.
  void request_run() {
    const TimePoint now = scheduler_.get_time();
    timer_.start_unless_pending(std::max(next_time_, now) - now, [this] {
      next_time_ = scheduler_.get_time() + kBatchDelay;
      task_();
    });
  }

 private:
  Scheduler& scheduler_;
  std::function<void()> task_;
  TimePoint next_time_ = TimePoint::min();
  Timer timer_;
};

}  // namespace banyan::membership
