// What /proc says about other processes. One that has exited yields an empty result.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace banyan::os {

std::string read_process_name(pid_t pid);

// Fields of a `stat` file, as in proc(5).
struct ProcessState {
  char letter = 'X';  // as in ps
  uint64_t parent_pid = 0;
  uint64_t flags = 0;
  uint64_t thread_count = 0;
  uint64_t start_time = 0;  // in clock ticks since the boot
  uint64_t resident_page_count = 0;
  uint64_t pending_signals = 0;
  uint64_t wait_status = 0;
};

ProcessState read_process_state(pid_t pid);
// Unlike read_process_state, it does not add up the times of all threads.
ProcessState read_thread_state(pid_t pid, pid_t thread_id);
std::vector<pid_t> list_threads(pid_t pid);
// Whether the process blocks in wait or, like `timeout`, in sigsuspend.
bool is_waiting_for_child(pid_t pid);

// From the environment that the process was executed with, unless it has overwritten that.
std::optional<std::string> read_process_variable(pid_t pid, std::string_view name);

bool has_signal_handler(pid_t pid, int signal_number);
// Whether the main thread blocks the signal, as for signalfd or sigwait, or is in sigwait.
bool may_await_signal(pid_t pid, int signal_number);
// Whether the main thread blocks the signal, and the process has a signalfd.
bool may_read_from_signalfd(pid_t pid, int signal_number);
// Whether the process handles, ignores or awaits the signal. One that also blocks SIGCHLD, as a
// shell does around fork, only defers it, if it has one thread and no signalfd.
bool may_survive_signal(pid_t pid, int signal_number);

// The soft RLIMIT_LOCKS. Unlike prlimit, this also works for a set-ID process.
std::optional<rlim_t> read_lock_limit(pid_t pid);

// By inode number. A socket counts as a read end if it is stdin, as in the pipelines of ksh.
// A pseudo-terminal is two pipes, one for each direction; its slave reads only as stdin.
struct OpenPipes {
  std::set<ino_t> read_ends;
  std::set<ino_t> write_ends;
};

// None of these waits for a file server. FIFOs count as pipes.
OpenPipes list_open_pipes(std::span<const pid_t> pids);
// The descriptors that may be the process's stdout or stderr, including a shell's saved copies.
std::vector<int> list_output_descriptors(pid_t pid);
// The pipes that those descriptors write.
std::set<ino_t> list_output_pipes(pid_t pid);
// nullopt unless `descriptor` is an end of a pipe without a name.
std::optional<ino_t> find_anonymous_pipe(pid_t pid, int descriptor);
// Whether the kernel hides the open files, as for a set-ID or execute-only program. The functions
// here then find none.
bool has_unreadable_files(pid_t pid);
// Whether stdin is closed, or its number is reused for a file that the process writes.
bool is_stdin_closed(pid_t pid);
// Whether the anonymous pipe that is its stdin has no writer left.
bool has_input_ended(pid_t pid);
// Whether stdout is a regular file, or a descriptor other than stderr is one that is write-only.
bool has_output_file(pid_t pid);
// Whether stdout is a pipe, a socket or a pseudo-terminal.
bool has_output_stream(pid_t pid);

}  // namespace banyan::os
