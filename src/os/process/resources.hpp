// The calling process's resource limits and use.
#pragma once

#include <sys/resource.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace banyan::os {

struct NamedResource {
  int resource;
  std::string_view name;
  bool is_lower_bound = false;  // a node keeps a higher soft limit of its own
};

// The resources whose soft limits ranks take from the launcher.
inline constexpr auto kPropagatedResources =
    std::to_array<NamedResource>({{RLIMIT_STACK, "stack size"},
                                  {RLIMIT_CORE, "core file size"},
                                  {RLIMIT_NOFILE, "open files"},
                                  {RLIMIT_FSIZE, "file size"},
                                  {RLIMIT_DATA, "data size"},
                                  {RLIMIT_AS, "address space"},
                                  {RLIMIT_CPU, "CPU time"},
                                  // A login node's low limit would break RDMA.
                                  {RLIMIT_MEMLOCK, "locked memory", true}});

// Raises the soft RLIMIT_NOFILE to the hard limit and preallocates the kernel's descriptor table.
// Call it after the last fork and before the first thread: in a process with several threads, every
// doubling of the table blocks for an RCU grace period. Watchdog::start calls it for the daemon.
void raise_descriptor_limit();

// Returns a message for the user if RLIMIT_NOFILE is too low for a daemon with rank_count ranks.
std::optional<std::string> check_descriptor_limit(size_t rank_count);
// Whether the limit leaves a reserve beside `load` jobs, ranks and pending spawns, each of which
// counts as much as a rank.
bool has_descriptors_for_load(size_t load);

// RLIMIT_NOFILE before the first raise_descriptor_limit, or nullopt if that was never called.
std::optional<rlimit> get_original_descriptor_limit();

// Makes malloc grow and shrink its heaps in steps of megabytes. Each step is a system call, and
// each shrink also interrupts the process's other threads and costs page faults later. The
// first std::bad_alloc releases a reserve, with which the process can report it.
void configure_heap();
// Returns the heaps' free pages to the kernel, also those below an allocation.
void release_free_memory();

// The peak resident set size since execve, or 0 if /proc is not mounted.
uint64_t get_peak_memory_bytes();
// Lowers the peak that children inherit to the current size. get_peak_memory_bytes keeps its value.
void restart_peak_memory();

}  // namespace banyan::os
