// libbanyan also compiles this file, so it may use only libc.
#include "os/scheduling/busy_poller.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <array>
#include <atomic>
#include <charconv>
#include <ctime>
#include <string_view>

#include "os/io/small_file.hpp"
#include "os/process/cgroup.hpp"
#include "os/scheduling/scheduling.hpp"

namespace banyan::os {

std::chrono::nanoseconds SchedulerProbe::get_time() {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

uint32_t SchedulerProbe::get_cpu_count() {
  static std::atomic<uint64_t> quota_us = 0;  // until it is read
  if (quota_us == 0) {
    std::array<char, 4096> buffer;
    quota_us =
        get_cgroup_limit(kCpuQuota, read_small_file("/proc/self/cgroup", buffer), "/sys/fs/cgroup");
  }
  return quota_us == UINT64_MAX ? get_allowed_cpu_count() : 0;
}

uint32_t SchedulerProbe::get_runnable_thread_count() {
  std::array<char, 128> buffer{};  // "0.20 0.18 0.12 RUNNABLE/80 11206"
  const std::string_view text = read_small_file("/proc/loadavg", buffer);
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
