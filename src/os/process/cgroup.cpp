// libbanyan also compiles this file, so it may use only libc.
#include "os/process/cgroup.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <cstdio>

#include "os/io/small_file.hpp"

namespace banyan::os {
namespace {

// Removes the text up to and including `separator` from `text`, and returns the part before it.
std::string_view take_field(std::string_view& text, char separator) {
  const std::string_view field(text.begin(), std::ranges::find(text, separator));
  text.remove_prefix(std::min(text.size(), field.size() + 1));
  return field;
}

bool has_controller(std::string_view controllers, std::string_view controller) {
  while (!controllers.empty()) {
    if (take_field(controllers, ',') == controller) return true;
  }
  return false;
}

// A container sees its own cgroup at the mount point, so missing directories are skipped.
uint64_t find_lowest_limit(const char* mount_directory, const char* hierarchy,
                           std::string_view path, const char* file_name) {
  uint64_t lowest = UINT64_MAX;
  for (std::string_view rest = path; !rest.empty();) {
    take_field(rest, '/');
    std::array<char, PATH_MAX> buffer;
    std::snprintf(buffer.data(), buffer.size(), "%s/%s/%.*s/%s", mount_directory, hierarchy,
                  static_cast<int>(path.size() - rest.size()), path.data(), file_name);
    const std::string_view text = read_small_file(buffer.data(), buffer);
    uint64_t limit = UINT64_MAX;  // also for "max" and "-1"
    std::from_chars(text.data(), text.data() + text.size(), limit);
    lowest = std::min(lowest, limit);
  }
  return lowest;
}

}  // namespace

uint64_t get_cgroup_limit(const CgroupLimit& limit, std::string_view membership,
                          const char* mount_directory) {
  uint64_t lowest = UINT64_MAX;
  while (!membership.empty()) {
    std::string_view line = take_field(membership, '\n');  // hierarchy id:controllers:path
    take_field(line, ':');
    const std::string_view controllers = take_field(line, ':');
    if (controllers.empty()) {
      lowest = std::min(lowest, find_lowest_limit(mount_directory, "", line, limit.version_2_file));
    } else if (has_controller(controllers, limit.controller)) {
      lowest = std::min(
          lowest, find_lowest_limit(mount_directory, limit.controller, line, limit.version_1_file));
    }
  }
  return lowest;
}

}  // namespace banyan::os
