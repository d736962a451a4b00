#include "os/process/termination.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "os/io/io.hpp"
#include "os/process/process_info.hpp"

namespace banyan::os {
namespace {

// The kernel's PF_EXITING and PF_SIGNALED. It sets the latter before a core dump.
constexpr uint64_t kTerminationFlags = 0x4 | 0x400;

// A fatal signal makes SIGKILL pending in each thread that has not yet acted on it.
bool is_thread_terminating(const ProcessState& state) {
  return (state.flags & kTerminationFlags) != 0 ||
         (state.pending_signals & (uint64_t{1} << (SIGKILL - 1))) != 0;
}

// The process outlives its first thread after pthread_exit, or an execve in another thread.
bool are_all_threads_terminating(pid_t pid) {
  return std::ranges::all_of(list_threads(pid), [pid](pid_t thread_id) {
    const ProcessState state = read_thread_state(pid, thread_id);
    return state.letter == 'X' || is_thread_terminating(state);
  });
}

// Unlike `stat`, `status` does not wait for an execve of the process.
std::string read_status(pid_t pid) { return read_proc_file(fmt::format("/proc/{}/status", pid)); }

bool has_core_dump_flag(std::string_view status) {
  return status.find("\nCoreDumping:\t1") != std::string_view::npos;
}

// An exiting thread detaches from its address space before the kernel frees the pages.
bool is_exit_pending(pid_t pid) {
  const std::string status = read_status(pid);
  return has_core_dump_flag(status) ||
         (status.find("\nVmSize:") == std::string::npos && is_process_terminating(pid));
}

}  // namespace

bool is_dumping_core(pid_t pid) { return has_core_dump_flag(read_status(pid)); }

bool is_process_terminating(pid_t pid) {
  return is_thread_terminating(read_thread_state(pid, pid)) && are_all_threads_terminating(pid);
}

ProcessIdentity identify_process(pid_t pid) {
  return {pid, read_thread_state(pid, pid).start_time};
}

bool has_process_ended(const ProcessIdentity& process) {
  const ProcessState state = read_thread_state(process.pid, process.pid);
  // The mount option hidepid can hide a live process.
  if (state.flags == 0 && state.letter == 'X') return ::kill(process.pid, 0) != 0 && errno == ESRCH;
  if (process.start_time != 0 && state.start_time != process.start_time) return true;
  return is_thread_terminating(state) && are_all_threads_terminating(process.pid);
}

int find_pending_wait_status(pid_t pid) {
  return is_exit_pending(pid) ? static_cast<int>(read_process_state(pid).wait_status) : 0;
}

}  // namespace banyan::os
