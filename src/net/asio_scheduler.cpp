#include "net/asio_scheduler.hpp"

#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <optional>
#include <unordered_map>

namespace banyan::net {

struct AsioScheduler::TaskTable {
  struct Task {
    std::function<void()> function;
    std::optional<asio::steady_timer> timer;
  };

  std::unordered_map<TaskId, Task> tasks;
};

AsioScheduler::AsioScheduler(asio::io_context& context)
    : context_(context), table_(std::make_shared<TaskTable>()) {}

AsioScheduler::~AsioScheduler() {
  // The destructor of a task may cancel other tasks.
  while (!table_->tasks.empty()) table_->tasks.extract(table_->tasks.begin());
}

TimePoint AsioScheduler::get_time() const {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

Scheduler::TaskId AsioScheduler::schedule_task(Duration delay, std::function<void()> task) {
  const TaskId task_id = ++last_task_id_;
  auto run_task = [table = table_, task_id](const asio::error_code& /*error*/ = {}) {
    if (const auto entry = table->tasks.extract(task_id)) entry.mapped().function();
  };
  auto& entry = table_->tasks[task_id];
  entry.function = std::move(task);
  if (delay <= Duration::zero()) {
    asio::post(context_, std::move(run_task));
  } else {
    entry.timer.emplace(context_, delay).async_wait(std::move(run_task));
  }
  return task_id;
}

void AsioScheduler::cancel_task(TaskId task_id) { table_->tasks.extract(task_id); }

}  // namespace banyan::net
