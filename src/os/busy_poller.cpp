// libbanyan also compiles this file, so it may use only libc.
#include "os/busy_poller.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>

#include <array>
#include <charconv>
#include <ctime>
#include <string_view>

#include "os/file_descriptor.hpp"
#include "os/scheduling.hpp"

namespace banyan::os {

std::chrono::nanoseconds SchedulerProbe::get_time() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

uint32_t SchedulerProbe::get_cpu_count() { return get_allowed_cpu_count(); }

uint32_t SchedulerProbe::get_runnable_thread_count() {
  const FileDescriptor file(::open("/proc/loadavg", O_RDONLY | O_CLOEXEC));
  std::array<char, 128> buffer{};  // "0.20 0.18 0.12 RUNNABLE/80 11206"
  if (::read(file.get(), buffer.data(), buffer.size() - 1) <= 0) return UINT32_MAX;
  const std::string_view text(buffer.data());
  const size_t offset = text.rfind(' ', text.find('/')) + 1;
  uint32_t count = 0;
  std::from_chars(text.data() + offset, text.data() + text.size(), count);
  return count == 0 ? UINT32_MAX : count;
}

uint64_t SchedulerProbe::get_preemption_count() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

void SchedulerProbe::yield_cpu() { ::sched_yield(); }

}  // namespace banyan::os
