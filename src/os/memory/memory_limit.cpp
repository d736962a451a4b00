#include "os/memory/memory_limit.hpp"

#include <unistd.h>

#include <algorithm>

#include "os/io/io.hpp"
#include "os/process/cgroup.hpp"

namespace banyan::os {

uint64_t get_cgroup_memory_limit_bytes(const std::string& membership,
                                       const std::string& mount_directory) {
  return get_cgroup_limit({"memory", "memory.limit_in_bytes", "memory.max"}, membership,
                          mount_directory.c_str());
}

uint64_t get_memory_limit_bytes() {
  static const uint64_t limit_bytes = std::min<uint64_t>(
      ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE),
      get_cgroup_memory_limit_bytes(read_proc_file("/proc/self/cgroup"), "/sys/fs/cgroup"));
  return limit_bytes;
}

}  // namespace banyan::os
