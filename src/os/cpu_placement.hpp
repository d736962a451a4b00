// Where new threads and processes start. The kernel may queue them on their parent's CPU until its
// next tick, although other CPUs are idle. Nothing here leaves a task bound.
#pragma once

#include <pthread.h>

#include <cstdint>
#include <vector>

namespace banyan::os {

// Moves `thread` off the caller's CPU, and then gives it the caller's affinity mask.
void migrate_to_other_cpu(pthread_t thread);

// Returns rank_count of the caller's allowed CPUs, cyclically from the one at first_index. Returns
// none for a single rank, or if fewer than rank_count CPUs are idle.
std::vector<int> select_initial_cpus(uint32_t rank_count, uint64_t first_index);

}  // namespace banyan::os
