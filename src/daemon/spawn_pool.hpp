#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "core/base/types.hpp"
#include "os/process/descriptor_slots.hpp"

namespace banyan {

// Runs the calls that can block on a file system, execve among them, off the event loop. Tasks
// start in order and may finish in any. The threads live as long as this object, because the exit
// of one sends its children's parent-death signal. Callers bound their outstanding tasks.
//
// A job runs at most as many tasks at once as reserve_threads has asked for. If blocked tasks
// occupy every thread while another job waits, the pool grows.
//
// To save context switches, continuations run when their job has no task left, or at the latest
// after 50 ms.
class SpawnPool {
 public:
  using Continuation = std::function<void()>;  // runs on the io_context's thread
  using Task = std::function<Continuation(os::DescriptorSlots&)>;  // gets its thread's slots

  // Starts with one thread. Throws std::system_error.
  explicit SpawnPool(asio::io_context& io_context);
  // Waits for the running tasks and discards the others.
  ~SpawnPool();

  // Grows the pool to `thread_count` threads, or as far as the resource limits allow.
  void reserve_threads(size_t thread_count);
  void submit_tasks(JobId job_id, std::vector<Task> tasks);
  // Waits at most `timeout` for the job's running tasks, then runs the continuations of all
  // finished tasks.
  void flush_continuations(JobId job_id, std::chrono::milliseconds timeout);

 private:
  static constexpr uint64_t kNoTask = UINT64_MAX;

  struct QueuedTask {
    JobId job_id;
    Task task;
  };

  struct Worker {
    os::DescriptorSlots slots;
    uint64_t task_index = kNoTask;  // of the running task
    JobId job_id = 0;               // likewise
    std::thread thread;
  };

  void add_worker();
  void grow_pool(size_t thread_count);
  void grow_stalled_pool();
  void start_timer();
  void run_tasks(Worker& worker);
  void run_continuations();
  // These require mutex_.
  bool can_start_task(const QueuedTask& task) const;
  bool have_tasks_finished(JobId job_id, uint64_t task_count) const;

  asio::io_context& io_context_;
  asio::steady_timer timer_;
  size_t outstanding_count_ = 0;     // tasks whose continuations have not run
  uint64_t checked_task_count_ = 0;  // started_task_count_ at the last expiry of timer_
  std::mutex mutex_;                 // guards the members below
  std::condition_variable task_submitted_;
  std::condition_variable task_finished_;
  std::deque<QueuedTask> tasks_;
  size_t max_tasks_per_job_ = 1;
  std::deque<Continuation> continuations_;
  uint64_t started_task_count_ = 0;
  bool is_stopping_ = false;
  std::list<Worker> workers_;
};

}  // namespace banyan
