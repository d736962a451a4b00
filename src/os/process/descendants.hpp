// Cleanup of a process's descendants. They are found through /proc/PID/task/TID/children, so the
// cost depends on their number and not on the machine's process count.
//
// An orphan is a child of the main thread that no Process object owns: the kernel reparents to a
// subreaper's main thread. reap_orphans and kill_orphans must be called on that thread.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstddef>
#include <functional>
#include <span>
#include <vector>

namespace banyan::os {

// From now on, a descendant whose parent exits becomes a child of the calling process.
void become_subreaper();

std::vector<pid_t> list_children(pid_t pid);
// Parents precede their children. Processes that fork or exit meanwhile can be missed.
std::vector<pid_t> list_descendants();
// Likewise `pid` and its descendants.
std::vector<pid_t> list_process_tree(pid_t pid);

// Blocks while a thread of `pids` is running or uninterruptible, for at most `timeout`.
void wait_until_stopped(std::span<const pid_t> pids, std::chrono::milliseconds timeout);

// A wrapper such as su or sg stops itself if it sees its child stopped, possibly only after the
// SIGCONT. So neither function lets a parent run while its child is stopped.
//
// Stops root_pids and their descendants, parents first. Blocks for at most `timeout` while parents
// stop. It can miss the first child of a process that is forking.
void stop_process_trees(std::vector<pid_t> root_pids, std::chrono::milliseconds timeout);
// Continues them, children first.
void continue_process_trees(std::span<const pid_t> root_pids);

// Kills and reaps every descendant, including those in other sessions and those forked meanwhile.
// Makes the caller a subreaper. Blocks until none is left, or for 5 s if one does not respond to
// SIGKILL (uninterruptible sleep, or another user's process).
void kill_descendants();

// Whether the calling thread has a child, an orphan included.
bool has_thread_children();

// Reaps the orphans that have terminated. Does not block.
void reap_orphans();
// Reaps likewise, and returns the others.
std::vector<pid_t> list_live_orphans();

// Sends SIGKILL to each orphan that `is_selected` accepts and to its descendants, without blocking.
// Returns the number of such orphans. A concurrent fork can escape one call: repeat until it is 0.
size_t kill_orphans(const std::function<bool(pid_t)>& is_selected);

}  // namespace banyan::os
