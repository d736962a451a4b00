#pragma once

#include <cstdint>
#include <string>

namespace banyan::os {

// As get_cgroup_limit.
uint64_t get_cgroup_memory_limit_bytes(const std::string& membership,
                                       const std::string& mount_directory);

// The physical memory, or the calling process's cgroup limit if that is lower, at the first call.
uint64_t get_memory_limit_bytes();

}  // namespace banyan::os
