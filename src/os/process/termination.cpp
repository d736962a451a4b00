#include "os/process/termination.hpp"

#include <fmt/format.h>

#include <charconv>
#include <csignal>
#include <filesystem>

#include "os/io/io.hpp"

namespace banyan::os {
namespace {

// Field numbers of /proc/PID/stat, from 1, as in proc(5).
constexpr int kNameField = 2;
constexpr int kFlagsField = 9;
constexpr int kPendingSignalsField = 31;
constexpr int kWaitStatusField = 52;
// The kernel's PF_EXITING and PF_SIGNALED. It sets the latter before a core dump.
constexpr uint64_t kTerminationFlags = 0x4 | 0x400;

// Returns 0 if `line` lacks the field.
uint64_t parse_field(std::string_view line, int field_number) {
  size_t offset = line.rfind(')');  // the name may contain any character
  for (int number = kNameField; number < field_number && offset != std::string_view::npos;
       ++number) {
    offset = line.find(' ', offset + 1);
  }
  if (offset == std::string_view::npos) return 0;
  uint64_t value = 0;
  std::from_chars(line.data() + offset + 1, line.data() + line.size(), value);
  return value;
}

// A fatal signal makes SIGKILL pending in each thread that has not yet acted on it.
bool is_thread_terminating(std::string_view stat_line) {
  return (parse_field(stat_line, kFlagsField) & kTerminationFlags) != 0 ||
         (parse_field(stat_line, kPendingSignalsField) & (uint64_t{1} << (SIGKILL - 1))) != 0;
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
  if (!is_thread_terminating(read_proc_file(fmt::format("/proc/{0}/task/{0}/stat", pid)))) {
    return false;
  }
  // The process outlives its first thread after pthread_exit, or an execve in another thread.
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end;
       !error && thread != end; thread.increment(error)) {
    const std::string line = read_proc_file(thread->path() / "stat");
    if (!line.empty() && !is_thread_terminating(line)) return false;
  }
  return true;
}

int find_pending_wait_status(pid_t pid) {
  if (!is_exit_pending(pid)) return 0;
  const std::string line = read_proc_file(fmt::format("/proc/{}/stat", pid));
  return static_cast<int>(parse_field(line, kWaitStatusField));
}

}  // namespace banyan::os
