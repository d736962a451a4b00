#include "os/io/file_pin.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "os/io/system_error.hpp"

namespace banyan::os {
namespace {

// Its tasks use raw system calls, because sanitizers assume one descriptor table per process.
class PinThread {
 public:
  // A signal handler would use the descriptors of the wrong table.
  PinThread() {
    sigset_t all_signals;
    sigset_t previous_signals;
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    const std::shared_ptr<void> mask_guard(
        nullptr, [&](void*) { ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); });
    std::thread([this] { run_tasks(); }).detach();
  }

  std::future<int> submit_task(std::packaged_task<int()> task) {
    const std::scoped_lock lock(mutex_);
    task_condition_.notify_one();
    return tasks_.emplace_back(std::move(task)).get_future();
  }

  // Valid once a task has run.
  pid_t get_thread_id() const { return thread_id_; }

 private:
  [[noreturn]] void run_tasks() {
    thread_id_ = ::gettid();
    // If this fails, the pins work all the same, but in the shared table.
    ::syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
    while (true) {
      std::unique_lock lock(mutex_);
      task_condition_.wait(lock, [this] { return !tasks_.empty(); });
      std::packaged_task<int()> task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
    }
  }

  std::mutex mutex_;
  std::condition_variable task_condition_;
  std::deque<std::packaged_task<int()>> tasks_;
  pid_t thread_id_ = 0;
};

// Never destroyed, because its thread runs until the process exits.
PinThread& get_pin_thread() {
  static auto* const thread = new PinThread;
  return *thread;
}

int open_private_descriptor(int descriptor) {
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  std::packaged_task<int()> task([&path] {
    const int result =
        static_cast<int>(::syscall(SYS_openat, AT_FDCWD, path.c_str(), O_PATH | O_CLOEXEC));
    return check_result(result, "cannot keep a reference to a file");
  });
  return get_pin_thread().submit_task(std::move(task)).get();
}

}  // namespace

FilePin::FilePin(int descriptor) : private_descriptor_(open_private_descriptor(descriptor)) {}

FilePin::~FilePin() {
  get_pin_thread().submit_task(std::packaged_task<int()>([descriptor = private_descriptor_] {
    return static_cast<int>(::syscall(SYS_close, descriptor));
  }));
}

std::string FilePin::get_path() const {
  return fmt::format("/proc/self/task/{}/fd/{}", get_pin_thread().get_thread_id(),
                     private_descriptor_);
}

}  // namespace banyan::os
