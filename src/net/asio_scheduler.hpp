#pragma once

#include <asio/io_context.hpp>
#include <memory>

#include "core/base/scheduler.hpp"

namespace banyan::net {

// Runs tasks on an io_context. Destruction cancels the pending tasks.
class AsioScheduler : public Scheduler {
 public:
  explicit AsioScheduler(asio::io_context& context);
  AsioScheduler(const AsioScheduler&) = delete;
  AsioScheduler& operator=(const AsioScheduler&) = delete;
  ~AsioScheduler() override;

  TimePoint get_time() const override;
  TaskId schedule_task(Duration delay, std::function<void()> task) override;
  void cancel_task(TaskId task_id) override;

 private:
  struct TaskTable;

  asio::io_context& context_;
  std::shared_ptr<TaskTable> table_;
  TaskId last_task_id_ = 0;
};

}  // namespace banyan::net
