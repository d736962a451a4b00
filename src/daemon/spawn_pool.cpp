#include "daemon/spawn_pool.hpp"

#include <algorithm>
#include <asio/post.hpp>
#include <utility>

namespace banyan {
namespace {

constexpr std::chrono::milliseconds kMaxContinuationDelay{50};
constexpr size_t kTypicalDescriptorCount = 8;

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
  grow_pool(thread_count);
  const std::lock_guard lock(mutex_);
  max_tasks_per_job_ = std::max(max_tasks_per_job_, thread_count);
}

// Doubling bounds the delay if the tasks of many jobs block.
void SpawnPool::grow_stalled_pool() {
  std::unique_lock lock(mutex_);
  if (std::exchange(checked_task_count_, started_task_count_) != started_task_count_ ||
      std::ranges::count(workers_, kNoTask, &Worker::task_index) > 0) {
    return;
  }
  const size_t waiting_count =
      std::ranges::count_if(tasks_, std::bind_front(&SpawnPool::can_start_task, this));
  lock.unlock();
  grow_pool(workers_.size() + std::min(waiting_count, workers_.size()));
}

void SpawnPool::grow_pool(size_t thread_count) {
  try {
    while (workers_.size() < thread_count) add_worker();
  } catch (const std::system_error&) {
    return;  // the existing threads run all tasks
  }
}

void SpawnPool::submit_tasks(JobId job_id, std::vector<Task> tasks) {
  if (tasks.empty()) return;
  if (outstanding_count_ == 0) start_timer();
  outstanding_count_ += tasks.size();
  // The tasks start after the handlers that their submitter has posted.
  asio::post(io_context_, [this, job_id, tasks = std::move(tasks)]() mutable {
    {
      const std::lock_guard lock(mutex_);
      for (Task& task : tasks) tasks_.push_back({job_id, std::move(task)});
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
    grow_stalled_pool();
    run_continuations();
  });
}

bool SpawnPool::can_start_task(const QueuedTask& task) const {
  return std::cmp_less(std::ranges::count(workers_, task.job_id, &Worker::job_id),
                       max_tasks_per_job_);
}

bool SpawnPool::have_tasks_finished(JobId job_id, uint64_t task_count) const {
  return std::ranges::all_of(workers_, [&](const Worker& worker) {
    return worker.job_id != job_id || worker.task_index >= task_count;
  });
}

void SpawnPool::flush_continuations(JobId job_id, std::chrono::milliseconds timeout) {
  {
    std::unique_lock lock(mutex_);
    const uint64_t started_count = started_task_count_;
    task_finished_.wait_for(lock, timeout,
                            [&] { return have_tasks_finished(job_id, started_count); });
  }
  run_continuations();
}

void SpawnPool::run_tasks(Worker& worker) {
  while (true) {
    std::unique_lock lock(mutex_);
    auto next = tasks_.end();
    task_submitted_.wait(lock, [&] {
      next = std::ranges::find_if(tasks_, std::bind_front(&SpawnPool::can_start_task, this));
      return is_stopping_ || next != tasks_.end();
    });
    if (is_stopping_) return;
    Task task = std::move(next->task);
    worker.job_id = next->job_id;
    tasks_.erase(next);
    worker.task_index = started_task_count_++;
    lock.unlock();

    // The task, and every descriptor that it holds, is destroyed before its continuation runs.
    Continuation continuation = std::exchange(task, nullptr)(worker.slots);

    lock.lock();
    continuations_.push_back(std::move(continuation));
    worker.task_index = kNoTask;
    const JobId job_id = std::exchange(worker.job_id, 0);
    const bool is_idle = std::ranges::count(tasks_, job_id, &QueuedTask::job_id) == 0 &&
                         have_tasks_finished(job_id, started_task_count_);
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
