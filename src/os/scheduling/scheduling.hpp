// CPU priorities that keep failure detection alive beside busy ranks. An equal share is not enough:
// among 512 runnable ranks on one core, a millisecond of work takes half a second.
#pragma once

#include <pthread.h>

#include <chrono>
#include <cstdint>
#include <optional>

namespace banyan::os {

// Gives the calling thread the lowest nice value. Has no effect without the privilege to do so.
void raise_thread_priority();

// Each node leads a session, and the kernel's autogroups give all sessions equal shares. Lowers the
// share of the caller's session, so that a machine's nodes together get about that of four, and do
// not starve its other processes, such as a network tunnel. Has no effect without privileges: the
// kernel then admits ten changes per second, which would leave some nodes a far lower share.
void limit_session_share(uint32_t machine_node_count);

// The number of CPUs that the calling thread may use.
uint32_t get_allowed_cpu_count();

// Moves a new thread off the caller's CPU, where the kernel may queue it although other CPUs are
// idle, and then gives it the caller's affinity mask.
void migrate_to_other_cpu(pthread_t thread);

// Whether `machine_rank_count` ranks heavily oversubscribe the CPUs that this process may use.
bool are_cpus_oversubscribed(uint32_t machine_rank_count);

// What to add to the nice value of each rank: 0 unless the CPUs are oversubscribed. A node's ranks
// then together get about the weight of its daemon's main thread. With less, they would wait for
// seconds behind a daemon that relays for other nodes, also to learn of a death.
int get_rank_nice_increment(uint32_t node_rank_count, uint32_t machine_node_count);

// The most threads, of all ranks on the machine, that may run without SCHED_IDLE. Whatever their
// nice values, a thread that wakes can wait for one time slice of each, which for these takes about
// 1 s. There is no limit if this process can raise its heartbeat thread's priority.
std::optional<uint64_t> find_rank_thread_limit();

// The timer slack of each rank, or 0 unless `machine_rank_count` exceeds the number of CPUs. MPI
// libraries poll with sleeps of 100 us, and such wake-ups would starve the ranks that have work.
std::chrono::nanoseconds get_rank_timer_slack(uint32_t machine_rank_count);

}  // namespace banyan::os
