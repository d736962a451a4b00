#include "os/scheduling/scheduling.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {
namespace {

// The least nice increment that divides a weight by at least `divisor`.
int count_nice_levels(double divisor) {
  constexpr double kWeightPerNiceLevel = 1.25;
  int level_count = 0;
  for (double factor = 1; factor < divisor; ++level_count) factor *= kWeightPerNiceLevel;
  return level_count;
}

}  // namespace

// On Linux the nice value belongs to the thread.
void raise_thread_priority() { ::setpriority(PRIO_PROCESS, 0, PRIO_MIN); }

void limit_session_share(uint32_t machine_node_count) {
  constexpr double kSessionCount = 4;
  if (machine_node_count <= kSessionCount || ::geteuid() != 0 || find_rank_thread_limit()) return;
  const int nice_value = count_nice_levels(machine_node_count / kSessionCount);
  if (const FileDescriptor file{::open("/proc/self/autogroup", O_WRONLY | O_CLOEXEC)}) {
    ::dprintf(file.get(), "%d", std::min(nice_value, PRIO_MAX - 1));
  }
}

uint32_t get_allowed_cpu_count() {
  cpu_set_t cpus;
  return ::sched_getaffinity(0, sizeof cpus, &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
}

void migrate_to_other_cpu(pthread_t thread) {
  cpu_set_t cpus;
  if (::sched_getaffinity(0, sizeof cpus, &cpus) != 0) return;
  cpu_set_t other_cpus = cpus;
  CPU_CLR(::sched_getcpu(), &other_cpus);
  if (::pthread_setaffinity_np(thread, sizeof other_cpus, &other_cpus) != 0) return;
  ::pthread_setaffinity_np(thread, sizeof cpus, &cpus);
}

bool are_cpus_oversubscribed(uint32_t machine_rank_count) {
  constexpr uint32_t kMaxRanksPerCpu = 32;
  return machine_rank_count > kMaxRanksPerCpu * get_allowed_cpu_count();
}

int get_rank_nice_increment(uint32_t node_rank_count, uint32_t machine_node_count) {
  constexpr int kMaxNiceIncrement = 15;  // a 28th of the default weight
  if (!are_cpus_oversubscribed(node_rank_count * machine_node_count)) return 0;
  return std::clamp(count_nice_levels(node_rank_count), 1, kMaxNiceIncrement);
}

std::optional<uint64_t> find_rank_thread_limit() {
  constexpr uint64_t kMaxThreadsPerCpu = 256;
  const int nice_value = ::getpriority(PRIO_PROCESS, 0);
  if (::setpriority(PRIO_PROCESS, 0, PRIO_MIN) != 0) {
    return kMaxThreadsPerCpu * get_allowed_cpu_count();
  }
  ::setpriority(PRIO_PROCESS, 0, nice_value);
  return std::nullopt;
}

std::chrono::nanoseconds get_rank_timer_slack(uint32_t machine_rank_count) {
  // The kernel's default, once per rank that shares a CPU, bounds the wake-up rate of that CPU.
  constexpr std::chrono::nanoseconds kSlackPerRank = std::chrono::microseconds(50);
  constexpr std::chrono::nanoseconds kMaxSlack = std::chrono::milliseconds(4);
  const uint32_t cpu_count = get_allowed_cpu_count();
  if (machine_rank_count <= cpu_count) return {};
  return std::min(kSlackPerRank * machine_rank_count / cpu_count, kMaxSlack);
}

}  // namespace banyan::os
