// What /proc says about other processes. One that has exited yields an empty result.
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>

namespace banyan::os {

std::string read_process_name(pid_t pid);

// From the environment that the process was executed with, unless it has overwritten that.
std::optional<std::string> read_process_variable(pid_t pid, std::string_view name);

// By inode number. A socket counts as a read end if it is stdin, as in the pipelines of ksh.
struct OpenPipes {
  std::set<ino_t> read_ends;
  std::set<ino_t> write_ends;
};

// Includes FIFOs. Does not wait for a file server.
OpenPipes list_open_pipes(std::span<const pid_t> pids);

}  // namespace banyan::os
