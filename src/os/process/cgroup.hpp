#pragma once

#include <cstdint>
#include <string_view>

namespace banyan::os {

struct CgroupLimit {
  const char* controller;
  const char* version_1_file;
  const char* version_2_file;
};

inline constexpr CgroupLimit kCpuQuota{"cpu", "cpu.cfs_quota_us", "cpu.max"};

// The lowest first number in the limit's file among a process's cgroups and their ancestors, or
// UINT64_MAX. `membership` is the text of /proc/PID/cgroup, and the hierarchies are mounted in the
// conventional layout below mount_directory.
uint64_t get_cgroup_limit(const CgroupLimit& limit, std::string_view membership,
                          const char* mount_directory);

}  // namespace banyan::os
