#include "os/scheduling/cpu_wait.hpp"

#include <algorithm>
#include <charconv>
#include <ctime>

#include "os/io/io.hpp"
#include "os/process/process_info.hpp"

namespace banyan::os {

std::chrono::microseconds read_cpu_wait_time() {
  const std::string fields = read_proc_file("/proc/thread-self/schedstat");
  const size_t separator = fields.find(' ');  // after the CPU time
  int64_t wait_time_ns = 0;
  if (separator != std::string::npos) {
    std::from_chars(fields.data() + separator + 1, fields.data() + fields.size(), wait_time_ns);
  }
  return std::chrono::floor<std::chrono::microseconds>(std::chrono::nanoseconds(wait_time_ns));
}

bool has_runnable_thread(pid_t pid) {
  return std::ranges::any_of(list_threads(pid), [&](pid_t thread_id) {
    return read_thread_state(pid, thread_id).letter == 'R';
  });
}

std::chrono::microseconds read_cpu_time(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) return {};
  return std::chrono::floor<std::chrono::microseconds>(std::chrono::seconds(time.tv_sec) +
                                                       std::chrono::nanoseconds(time.tv_nsec));
}

}  // namespace banyan::os
