#include "os/process/process.hpp"

#include <sys/syscall.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <mutex>
#include <unordered_set>

namespace banyan::os {
namespace {

// Reported for a process that another wait call has reaped.
constexpr int kUnknownExitCode = 255;

// Process-wide, like the kernel's list of children that it annotates.
struct OwnedProcesses {
  std::mutex mutex;
  std::unordered_multiset<pid_t> pids;
};

OwnedProcesses& get_owned_processes() {
  static OwnedProcesses owned;
  return owned;
}

}  // namespace

Process::Process(pid_t pid, FileDescriptor pidfd) : pid_(pid), pidfd_(std::move(pidfd)) {
  auto& owned = get_owned_processes();
  const std::lock_guard lock(owned.mutex);
  owned.pids.insert(pid);
}

Process& Process::operator=(Process&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(pidfd_, other.pidfd_);
  std::swap(exit_, other.exit_);
  return *this;
}

Process::~Process() {
  if (pidfd_ && !exit_) release_ownership();
}

void Process::signal_group(int signal_number) const {
  if (exit_) return;
  ::kill(-pid_, signal_number);
  if (::getpgid(pid_) != pid_) ::kill(pid_, signal_number);  // it has joined another group
}

std::optional<ProcessExit> Process::poll_exit() {
  if (!exit_) collect_exit(WNOHANG);
  return exit_;
}

ProcessExit Process::wait_for_exit() {
  while (!exit_) collect_exit(0);
  return *exit_;
}

void Process::collect_exit(int wait_flags) {
  siginfo_t info{};
  rusage usage{};
  // glibc's waitid lacks the last argument.
  if (::syscall(SYS_waitid, kPidfdIdType, pidfd_.get(), &info, WEXITED | wait_flags, &usage) != 0) {
    if (errno == EINTR) return;
    exit_ = {.exit_code = kUnknownExitCode};
  } else if (info.si_pid == 0) {
    return;
  } else if (info.si_code == CLD_EXITED) {
    exit_ = {.exit_code = info.si_status};
  } else {
    exit_ = {.signal_number = info.si_status};
  }
  exit_->cpu_time = std::chrono::seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                    std::chrono::microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  exit_->peak_memory_bytes = static_cast<uint64_t>(usage.ru_maxrss) * 1024;
  release_ownership();
}

void Process::release_ownership() const {
  auto& owned = get_owned_processes();
  const std::lock_guard lock(owned.mutex);
  owned.pids.extract(pid_);
}

void set_kill_timeout(std::chrono::seconds timeout) {
  static timer_t timer{};
  sigevent event{.sigev_signo = SIGKILL, .sigev_notify = SIGEV_SIGNAL};
  static const bool has_timer = ::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0;
  const itimerspec setting{.it_value = {.tv_sec = timeout.count()}};
  if (has_timer) ::timer_settime(timer, 0, &setting, nullptr);
}

bool is_owned_process(pid_t pid) {
  auto& owned = get_owned_processes();
  const std::lock_guard lock(owned.mutex);
  return owned.pids.contains(pid);
}

FileDescriptor open_pidfd(pid_t pid) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
}

}  // namespace banyan::os
