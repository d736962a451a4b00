#include "os/cpu_placement.hpp"

#include <sched.h>

#include <algorithm>

#include "os/busy_poller.hpp"

namespace banyan::os {

void migrate_to_other_cpu(pthread_t thread) {
  cpu_set_t cpus;
  if (::sched_getaffinity(0, sizeof cpus, &cpus) != 0) return;
  cpu_set_t other_cpus = cpus;
  CPU_CLR(::sched_getcpu(), &other_cpus);
  if (::pthread_setaffinity_np(thread, sizeof other_cpus, &other_cpus) != 0) return;
  ::pthread_setaffinity_np(thread, sizeof cpus, &cpus);
}

std::vector<int> select_initial_cpus(uint32_t rank_count, uint64_t first_index) {
  cpu_set_t cpus;
  if (rank_count < 2 || ::sched_getaffinity(0, sizeof cpus, &cpus) != 0) return {};
  const uint32_t cpu_count = CPU_COUNT(&cpus);
  if (rank_count > cpu_count) return {};
  const uint32_t other_thread_count = SchedulerProbe::get_runnable_thread_count() - 1;
  if (other_thread_count > cpu_count - rank_count) return {};
  std::vector<int> cpu_numbers;
  for (int number = 0; cpu_numbers.size() < cpu_count; ++number) {
    if (CPU_ISSET(number, &cpus)) cpu_numbers.push_back(number);
  }
  std::ranges::rotate(cpu_numbers, cpu_numbers.begin() + static_cast<int>(first_index % cpu_count));
  cpu_numbers.resize(rank_count);
  return cpu_numbers;
}

}  // namespace banyan::os
