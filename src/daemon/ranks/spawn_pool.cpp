#include "daemon/ranks/spawn_pool.hpp"

#include <algorithm>
#include <asio/post.hpp>
#include <utility>

namespace banyan {
namespace {

constexpr std::chrono::milliseconds kMaxContinuationDelay{50};
constexpr size_t kTypicalDescriptorCount = 6;

}  // namespace

SpawnPool::SpawnPool(asio::io_context& io_context) : io_context_(io_context), timer_(io_context) {
  add_worker();
}

SpawnPool::~SpawnPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  task_submitted_.notify_all();
  for (Worker& worker : workers_) worker.thread.join();
}

void SpawnPool::add_worker() {
  std::list<Worker> added(1);
  Worker& worker = added.front();
  worker.slots.reserve_slots(kTypicalDescriptorCount);  // before ranks take the low numbers
  const std::lock_guard lock(mutex_);
  worker.thread = std::thread([this, &worker] { run_tasks(worker); });
  workers_.splice(workers_.end(), added);
}

void SpawnPool::reserve_threads(size_t thread_count) {
  try {
    while (workers_.size() < thread_count) add_worker();
  } catch (const std::system_error&) {
    return;  // the existing threads run all tasks
  }
}

void SpawnPool::submit_tasks(std::vector<Task> tasks) {
  if (tasks.empty()) return;
  if (outstanding_count_ == 0) start_timer();
  outstanding_count_ += tasks.size();
  // The tasks start after the handlers that their submitter has posted.
  asio::post(io_context_, [this, tasks = std::move(tasks)]() mutable {
    {
      const std::lock_guard lock(mutex_);
      std::ranges::move(tasks, std::back_inserter(tasks_));
    }
    for (size_t count = std::min(tasks.size(), workers_.size()); count > 0; --count) {
      task_submitted_.notify_one();
    }
  });
}

void SpawnPool::start_timer() {
  timer_.expires_after(kMaxContinuationDelay);
  timer_.async_wait([this](const std::error_code& error) {
    if (error || outstanding_count_ == 0) return;
    start_timer();
    run_continuations();
  });
}

bool SpawnPool::have_tasks_finished(uint64_t task_count) const {
  return std::ranges::all_of(workers_,
                             [&](const Worker& worker) { return worker.task_index >= task_count; });
}

void SpawnPool::flush_continuations(std::chrono::milliseconds timeout) {
  {
    std::unique_lock lock(mutex_);
    const uint64_t started_count = started_task_count_;
    task_finished_.wait_for(lock, timeout, [&] { return have_tasks_finished(started_count); });
  }
  run_continuations();
}

void SpawnPool::run_tasks(Worker& worker) {
  while (true) {
    std::unique_lock lock(mutex_);
    task_submitted_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    worker.task_index = started_task_count_++;
    lock.unlock();

    // The task, and every descriptor that it holds, is destroyed before its continuation runs.
    Continuation continuation = std::exchange(task, nullptr)(worker.slots);

    lock.lock();
    continuations_.push_back(std::move(continuation));
    worker.task_index = kNoTask;
    const bool is_idle = tasks_.empty() && have_tasks_finished(started_task_count_);
    lock.unlock();
    task_finished_.notify_one();
    if (is_idle) asio::post(io_context_, [this] { run_continuations(); });
  }
}

// Takes one at a time, so that a continuation may call flush_continuations.
void SpawnPool::run_continuations() {
  while (true) {
    std::unique_lock lock(mutex_);
    if (continuations_.empty()) return;
    const Continuation continuation = std::move(continuations_.front());
    continuations_.pop_front();
    lock.unlock();
    if (--outstanding_count_ == 0) timer_.cancel();
    continuation();
  }
}

}  // namespace banyan
