// Child processes.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>
#include <sys/wait.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {

inline constexpr auto kPidfdIdType = static_cast<idtype_t>(3);  // P_PIDFD, which glibc 2.34 lacks

// Wrapper scripts redirect descriptors 3 to 9 for their own use, so inherited ones start here.
inline constexpr int kFirstFreeDescriptor = 10;

struct DescriptorMapping {
  int parent_descriptor;
  int child_descriptor;
};

struct ResourceLimit {
  int resource;
  rlimit limit;
};

struct ProcessOptions {
  std::string executable;                           // a path; see find_executable
  std::vector<std::string> arguments;               // including argv[0]
  std::vector<std::string> environment;             // NAME=VALUE; see get_environment
  std::span<const std::string> shared_environment;  // follows `environment`; not copied
  // The child inherits only these. An unmapped stdin, stdout or stderr is /dev/null. Of two
  // mappings to one descriptor, the later applies.
  std::vector<DescriptorMapping> descriptors;
  std::string working_directory;  // empty: the caller's
  // If non-zero, the child receives this signal when the *thread* that spawned it exits.
  int parent_death_signal = 0;
  uint64_t signals_to_reset = UINT64_MAX;  // a superset of find_changed_signals()
  int nice_increment = 0;
  // Replaces SCHED_OTHER with SCHED_BATCH, so that the process does not preempt the one that wakes
  // it.
  bool uses_batch_policy = false;
  bool uses_idle_policy = false;           // SCHED_IDLE, in place of both of these
  bool keeps_original_session = false;     // after leave_original_session
  std::chrono::nanoseconds timer_slack{};  // 0: inherited
  std::vector<ResourceLimit> resource_limits;
  int file_mode_mask = -1;            // the umask; -1: the caller's
  std::vector<uint32_t> cpu_numbers;  // the affinity mask; empty: the caller's
};

struct ProcessExit {
  int exit_code = 0;
  int signal_number = 0;  // non-zero if a signal ended the process
  // Both include the descendants that the process has waited for. The peak is at least that of the
  // caller at the time of spawn_process.
  std::chrono::microseconds cpu_time{};
  uint64_t peak_memory_bytes = 0;
};

// A child that leads its own process group. Destruction neither signals nor reaps it.
class Process {
 public:
  Process(pid_t pid, FileDescriptor pidfd);
  Process(Process&& other) noexcept = default;
  Process& operator=(Process&& other) noexcept;
  ~Process();

  pid_t get_pid() const { return pid_; }
  // Readable once the process has terminated. The Process owns the descriptor.
  int get_pidfd() const { return pidfd_.get(); }
  // Signals the process group. Does nothing once the process is reaped, since its id may be reused.
  void signal_group(int signal_number) const;
  // Reaps the process if it has terminated. Later calls return the same value.
  std::optional<ProcessExit> poll_exit();
  // As poll_exit, but blocks.
  ProcessExit wait_for_exit();

 private:
  void collect_exit(int wait_flags);
  void release_ownership() const;

  pid_t pid_;
  FileDescriptor pidfd_;
  std::optional<ProcessExit> exit_;
};

// Executes a program with default signal dispositions, an empty signal mask and the descriptor
// limit from before raise_descriptor_limit. Blocks the calling thread, and no other, until execve;
// the cost does not depend on the caller's memory size. Throws std::system_error with the errno of
// the step that failed, execve included.
Process spawn_process(const ProcessOptions& options);

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }
// The bits of the signals that this process ignores or handles.
uint64_t find_changed_signals();

// The kernel kills this process after `timeout`, even if it is stopped. A later call replaces the
// timeout. Not for a process that forks afterwards.
void set_kill_timeout(std::chrono::seconds timeout);

// Whether a Process object is responsible for reaping `pid`.
bool is_owned_process(pid_t pid);

// Returns an empty FileDescriptor, with errno set, on failure.
FileDescriptor open_pidfd(pid_t pid);

}  // namespace banyan::os
