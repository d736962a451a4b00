#pragma once

#include <cstdint>
#include <string>

namespace banyan::os {

// The lowest memory limit among a process's cgroups (version 1 or 2) and their ancestors, or
// UINT64_MAX. `membership` is the text of /proc/PID/cgroup, and the hierarchies are mounted in the
// conventional layout below mount_directory.
uint64_t get_cgroup_memory_limit_bytes(const std::string& membership,
                                       const std::string& mount_directory);

// The physical memory, or the calling process's cgroup limit if that is lower, at the first call.
uint64_t get_memory_limit_bytes();

}  // namespace banyan::os
