// What /proc says about other processes. One that has exited yields an empty result.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>

namespace banyan::os {

std::string read_process_name(pid_t pid);

struct ProcessState {
  char letter = 'X';  // as in ps
  uint64_t resident_page_count = 0;
};

ProcessState read_process_state(pid_t pid);
// Whether the process blocks in wait or, like `timeout`, in sigsuspend.
bool is_waiting_for_child(pid_t pid);

// From the environment that the process was executed with, unless it has overwritten that.
std::optional<std::string> read_process_variable(pid_t pid, std::string_view name);

// By inode number. A socket counts as a read end if it is stdin, as in the pipelines of ksh.
struct OpenPipes {
  std::set<ino_t> read_ends;
  std::set<ino_t> write_ends;
};

// Includes FIFOs. Does not wait for a file server.
OpenPipes list_open_pipes(std::span<const pid_t> pids);
// Does not wait for a file server.
bool is_stdout_regular_file(pid_t pid);

}  // namespace banyan::os
