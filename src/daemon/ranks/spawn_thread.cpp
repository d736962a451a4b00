#include "daemon/ranks/spawn_thread.hpp"

#include <asio/post.hpp>
#include <utility>

namespace banyan {

SpawnThread::SpawnThread(asio::io_context& io_context)
    : io_context_(io_context), thread_([this] { run_tasks(); }) {}

SpawnThread::~SpawnThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  task_submitted_.notify_one();
  thread_.join();
}

void SpawnThread::submit_task(Task task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  task_submitted_.notify_one();
}

void SpawnThread::flush_continuations(std::chrono::milliseconds timeout) {
  {
    std::unique_lock lock(mutex_);
    const uint64_t started_count = started_task_count_;
    task_finished_.wait_for(lock, timeout, [&] { return finished_task_count_ >= started_count; });
  }
  run_continuations();
}

void SpawnThread::run_tasks() {
  while (true) {
    std::unique_lock lock(mutex_);
    task_submitted_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    ++started_task_count_;
    lock.unlock();

    // The task, and every descriptor that it holds, is destroyed before its continuation runs.
    Continuation continuation = std::exchange(task, nullptr)();

    lock.lock();
    const bool is_posted = !continuations_.empty();
    continuations_.push_back(std::move(continuation));
    ++finished_task_count_;
    lock.unlock();
    task_finished_.notify_one();
    if (!is_posted) asio::post(io_context_, [this] { run_continuations(); });
  }
}

// Takes one at a time, so that a continuation may call flush_continuations.
void SpawnThread::run_continuations() {
  while (true) {
    std::unique_lock lock(mutex_);
    if (continuations_.empty()) return;
    const Continuation continuation = std::move(continuations_.front());
    continuations_.pop_front();
    lock.unlock();
    continuation();
  }
}

}  // namespace banyan
