#include "os/memory_limit.hpp"

#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <string_view>

#include "os/io.hpp"

namespace banyan::os {
namespace {

// Removes the text up to and including `separator` from `text`, and returns the part before it.
std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

// A container sees its own cgroup at the mount point, so missing directories are skipped.
uint64_t find_lowest_limit(const std::string& hierarchy, std::string_view path,
                           const std::string& file_name) {
  uint64_t lowest_bytes = UINT64_MAX;
  for (std::string directory = hierarchy; !path.empty();) {
    directory.append(take_field(path, '/')).push_back('/');
    const std::string text = read_proc_file(directory + file_name);
    uint64_t limit_bytes = UINT64_MAX;  // also for "max"
    std::from_chars(text.data(), text.data() + text.size(), limit_bytes);
    lowest_bytes = std::min(lowest_bytes, limit_bytes);
  }
  return lowest_bytes;
}

}  // namespace

uint64_t get_cgroup_memory_limit_bytes(const std::string& membership,
                                       const std::string& mount_directory) {
  uint64_t limit_bytes = UINT64_MAX;
  for (std::string_view lines = membership; !lines.empty();) {
    std::string_view line = take_field(lines, '\n');  // hierarchy id:controllers:path
    take_field(line, ':');
    const std::string_view controllers = take_field(line, ':');
    if (controllers.empty()) {
      limit_bytes = std::min(limit_bytes, find_lowest_limit(mount_directory, line, "memory.max"));
    } else if (controllers == "memory") {
      limit_bytes = std::min(limit_bytes, find_lowest_limit(mount_directory + "/memory", line,
                                                            "memory.limit_in_bytes"));
    }
  }
  return limit_bytes;
}

uint64_t get_memory_limit_bytes() {
  static const uint64_t limit_bytes = std::min<uint64_t>(
      ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE),
      get_cgroup_memory_limit_bytes(read_proc_file("/proc/self/cgroup"), "/sys/fs/cgroup"));
  return limit_bytes;
}

}  // namespace banyan::os
