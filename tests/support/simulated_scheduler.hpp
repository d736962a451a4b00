#pragma once

#include <queue>
#include <vector>

#include "core/base/scheduler.hpp"

namespace banyan::test {

// A deterministic event queue with virtual time. Tasks that are due together run in FIFO order.
class SimulatedScheduler : public Scheduler {
 public:
  TimePoint get_time() const override { return time_; }

  TaskId schedule_task(Duration delay, std::function<void()> task) override {
    if (free_slots_.empty()) {
      free_slots_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const TaskId task_id = ++task_count_ * kMaxSlotCount + free_slots_.back();
    free_slots_.pop_back();
    slots_[task_id % kMaxSlotCount] = {task_id, std::move(task)};
    queue_.emplace(time_ + std::max(delay, Duration::zero()), task_id);
    return task_id;
  }

  void cancel_task(TaskId task_id) override { take_task(task_id); }

  // Runs every task that is due within `duration`, and advances the time by `duration`.
  void run_for(Duration duration) {
    const TimePoint end_time = time_ + duration;
    while (!queue_.empty() && queue_.top().first <= end_time) {
      const auto [due_time, task_id] = queue_.top();
      queue_.pop();
      time_ = due_time;
      if (const auto task = take_task(task_id)) task();
    }
    time_ = end_time;
  }

 private:
  // A TaskId is the task's number, followed by the index of its slot.
  static constexpr TaskId kMaxSlotCount = 1 << 26;
  using QueueEntry = std::pair<TimePoint, TaskId>;

  // Empty if the task has run or was cancelled.
  std::function<void()> take_task(TaskId task_id) {
    auto& slot = slots_.at(task_id % kMaxSlotCount);
    if (slot.first != task_id) return {};
    free_slots_.push_back(task_id % kMaxSlotCount);
    return std::exchange(slot, {}).second;
  }

  TimePoint time_{std::chrono::hours(1)};
  TaskId task_count_ = 0;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
  std::vector<size_t> free_slots_;
  std::vector<std::pair<TaskId, std::function<void()>>> slots_;
};

}  // namespace banyan::test
