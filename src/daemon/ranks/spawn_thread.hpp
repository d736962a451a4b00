#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace banyan {

// Runs the calls that can block on a file system, execve among them, in order and off the event
// loop. The thread lives as long as this object, because its exit sends the ranks' parent-death
// signal. Callers bound the number of tasks that they have outstanding.
//
// To save context switches, continuations run when no task is left, or at the latest after 50 ms.
class SpawnThread {
 public:
  using Continuation = std::function<void()>;  // runs on the io_context's thread
  using Task = std::function<Continuation()>;  // runs on the spawn thread

  explicit SpawnThread(asio::io_context& io_context);
  // Waits for the running task and discards the others.
  ~SpawnThread();

  void submit_task(Task task);
  // Waits at most `timeout` for the running task, then runs the continuations of all finished
  // tasks.
  void flush_continuations(std::chrono::milliseconds timeout);

 private:
  void start_timer();
  void run_tasks();
  void run_continuations();

  asio::io_context& io_context_;
  asio::steady_timer timer_;
  uint64_t submitted_task_count_ = 0;
  std::mutex mutex_;
  std::condition_variable task_submitted_;
  std::condition_variable task_finished_;
  std::deque<Task> tasks_;
  std::deque<Continuation> continuations_;
  uint64_t started_task_count_ = 0;
  uint64_t finished_task_count_ = 0;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace banyan
