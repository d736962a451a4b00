#pragma once

#include <map>
#include <unordered_map>

#include "core/base/scheduler.hpp"

namespace banyan::test {

// A deterministic event queue with virtual time. Tasks that are due together run in FIFO order.
class SimulatedScheduler : public Scheduler {
 public:
  TimePoint get_time() const override { return time_; }

  TaskId schedule_task(Duration delay, std::function<void()> task) override {
    const TimePoint due_time = time_ + std::max(delay, Duration::zero());
    tasks_.emplace(std::pair(due_time, ++last_task_id_), std::move(task));
    due_times_.emplace(last_task_id_, due_time);
    return last_task_id_;
  }

  void cancel_task(TaskId task_id) override {
    if (const auto entry = due_times_.extract(task_id)) tasks_.erase({entry.mapped(), task_id});
  }

  // Runs every task that is due within `duration`, and advances the time by `duration`.
  void run_for(Duration duration) {
    const TimePoint end_time = time_ + duration;
    while (!tasks_.empty() && tasks_.begin()->first.first <= end_time) {
      const auto entry = tasks_.extract(tasks_.begin());
      time_ = entry.key().first;
      due_times_.erase(entry.key().second);
      entry.mapped()();
    }
    time_ = end_time;
  }

 private:
  TimePoint time_{std::chrono::hours(1)};
  TaskId last_task_id_ = 0;
  std::map<std::pair<TimePoint, TaskId>, std::function<void()>> tasks_;
  std::unordered_map<TaskId, TimePoint> due_times_;
};

}  // namespace banyan::test
