// Distinguishes a process that waits for a CPU from one that is stopped, blocked or looping.
#pragma once

#include <sys/types.h>

#include <chrono>

namespace banyan::os {

// The total time for which the calling thread has been runnable without running. Zero if the kernel
// lacks CONFIG_SCHED_INFO.
std::chrono::microseconds read_cpu_wait_time();

// The kernel adds a wait to that total only once it has ended, so other processes are sampled.
// These two return false and zero for a process that has been reaped.
bool has_runnable_thread(pid_t pid);
std::chrono::microseconds read_cpu_time(pid_t pid);

}  // namespace banyan::os
