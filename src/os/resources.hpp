// The calling process's resource limits and use.
#pragma once

#include <sys/resource.h>

#include <cstdint>
#include <optional>

namespace banyan::os {

// Raises the soft RLIMIT_NOFILE to the hard limit and preallocates the kernel's descriptor table.
// Call it after the last fork and before the first thread: in a process with several threads, every
// doubling of the table blocks for an RCU grace period. Watchdog::start calls it for the daemon.
void raise_descriptor_limit();

// RLIMIT_NOFILE before the first raise_descriptor_limit, or nullopt if that was never called.
std::optional<rlimit> get_original_descriptor_limit();

// Makes malloc grow and shrink its heaps in steps of megabytes. Each step is a system call, and
// each shrink also interrupts the process's other threads and costs page faults later.
void configure_heap();

// The peak resident set size since execve, or 0 if /proc is not mounted.
uint64_t get_peak_memory_bytes();

}  // namespace banyan::os
