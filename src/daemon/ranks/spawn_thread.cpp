#include "daemon/ranks/spawn_thread.hpp"

#include <asio/post.hpp>
#include <utility>

namespace banyan {
namespace {

constexpr std::chrono::milliseconds kMaxContinuationDelay{50};

}  // namespace

SpawnThread::SpawnThread(asio::io_context& io_context)
    : io_context_(io_context), timer_(io_context), thread_([this] { run_tasks(); }) {}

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
  // The thread starts after the whole batch, and after the handlers that its submitter has posted.
  asio::post(io_context_, [this, task_count = ++submitted_task_count_] {
    if (task_count != submitted_task_count_) return;
    start_timer();
    task_submitted_.notify_one();
  });
}

void SpawnThread::start_timer() {
  timer_.expires_after(kMaxContinuationDelay);
  timer_.async_wait([this](const std::error_code& error) {
    if (error) return;
    start_timer();
    run_continuations();
  });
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
    const bool is_batch_finished = tasks_.empty();
    continuations_.push_back(std::move(continuation));
    ++finished_task_count_;
    lock.unlock();
    task_finished_.notify_one();
    if (is_batch_finished) asio::post(io_context_, [this] { run_continuations(); });
  }
}

// Takes one at a time, so that a continuation may call flush_continuations.
void SpawnThread::run_continuations() {
  while (true) {
    std::unique_lock lock(mutex_);
    if (continuations_.empty()) {
      if (finished_task_count_ == submitted_task_count_) timer_.cancel();
      return;
    }
    const Continuation continuation = std::move(continuations_.front());
    continuations_.pop_front();
    lock.unlock();
    continuation();
  }
}

}  // namespace banyan
