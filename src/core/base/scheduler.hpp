// Time as the protocols see it. The daemon implements it with Asio and the simulator with an event
// queue. A scheduler and everything that uses it belong to one thread.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <utility>

namespace banyan {

using Duration = std::chrono::microseconds;
// In a real process: CLOCK_MONOTONIC. Never comparable between nodes.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

struct Event;  // core/base/event_log.hpp

class Scheduler {
 public:
  using TaskId = uint64_t;  // never 0

  virtual ~Scheduler() = default;
  virtual TimePoint get_time() const = 0;
  // Never runs `task` inline. With a zero delay it runs after the events that are already ready.
  virtual TaskId schedule_task(Duration delay, std::function<void()> task) = 0;
  // The task will not run. Ignores tasks that have run.
  virtual void cancel_task(TaskId task_id) = 0;

  // The event log of the protocols that run on this scheduler. Without a handler it discards.
  void set_event_handler(std::function<void(const Event&)> handler) {
    event_handler_ = std::move(handler);
  }
  void log_event(const Event& event) const {
    if (event_handler_) event_handler_(event);
  }

 private:
  std::function<void(const Event&)> event_handler_;
};

// At most one scheduled task, which is cancelled on destruction.
class Timer {
 public:
  explicit Timer(Scheduler& scheduler) : scheduler_(scheduler) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces the pending task. The task may restart or destroy the timer.
  void start(Duration delay, std::function<void()> task) {
    cancel();
    task_id_ = scheduler_.schedule_task(delay, [this, task = std::move(task)] {
      task_id_ = 0;
      task();
    });
  }

  void start_unless_pending(Duration delay, std::function<void()> task) {
    if (!is_pending()) start(delay, std::move(task));
  }

  void cancel() {
    if (is_pending()) scheduler_.cancel_task(std::exchange(task_id_, 0));
  }

  bool is_pending() const { return task_id_ != 0; }

 private:
  Scheduler& scheduler_;
  Scheduler::TaskId task_id_ = 0;
};

}  // namespace banyan
