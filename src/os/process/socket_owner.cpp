#include "os/process/socket_owner.hpp"

#include <fmt/format.h>

#include <filesystem>
#include <vector>

#include "os/process/process_info.hpp"

namespace banyan::os {

bool has_open_socket(pid_t pid, ino_t inode_number) {
  const std::string target = fmt::format("socket:[{}]", inode_number);
  std::error_code error;
  for (std::filesystem::directory_iterator link(fmt::format("/proc/{}/fd", pid), error), end;
       !error && link != end; link.increment(error)) {
    if (std::filesystem::read_symlink(link->path(), error) == target) return true;
  }
  return false;
}

std::optional<pid_t> find_socket_owner(std::span<const pid_t> pids, ino_t inode_number) {
  if (inode_number == 0) return std::nullopt;
  std::vector<pid_t> unreadable_pids;
  for (const pid_t pid : pids) {
    if (has_open_socket(pid, inode_number)) return pid;
    if (has_unreadable_files(pid)) unreadable_pids.push_back(pid);
  }
  return unreadable_pids.size() == 1 ? std::optional(unreadable_pids.front()) : std::nullopt;
}

}  // namespace banyan::os
