#pragma once

#include <sys/types.h>

#include <optional>
#include <span>

namespace banyan::os {

// False if the kernel hides the descriptors of `pid`.
bool has_open_socket(pid_t pid, ino_t inode_number);

// Returns the first of `pids` that has the socket with `inode_number` open. If no readable process
// has, returns the one whose descriptors the kernel hides, unless there are several.
std::optional<pid_t> find_socket_owner(std::span<const pid_t> pids, ino_t inode_number);

}  // namespace banyan::os
