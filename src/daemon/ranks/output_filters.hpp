// Which of a job's processes consume or produce output, judging by their open files.
#pragma once

#include <sys/types.h>

#include <set>
#include <span>

namespace banyan {

// `members` is an orphan's process tree. A process that only inherits one of input_pipes is no
// filter.
bool is_orphaned_filter(std::span<const pid_t> members, const std::set<ino_t>& input_pipes);

// Whether killing an orphan's process tree may lose output.
bool may_write_output(std::span<const pid_t> members);

// Whether a process of `members` has one of `pipes` open for writing.
bool has_pipe_writer(std::span<const pid_t> members, const std::set<ino_t>& pipes);

// The processes below a rank or an orphan that must not get signal_number, with their descendants.
// Each reads another process's stdout or stderr, and either an ancestor holds that pipe open for
// writing, as after `> >(gzip)`, or only the writer handles the signal. Otherwise `zcat input |
// model` and `model | gzip` look alike. If /proc shows only one end of a pipe that is not among
// daemon_pipes, the other end is inferred.
std::set<pid_t> find_attached_filters(pid_t root_pid, int signal_number,
                                      const std::set<ino_t>& daemon_pipes);

}  // namespace banyan
