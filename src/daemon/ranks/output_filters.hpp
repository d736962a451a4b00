// Which of a job's processes consume or produce output, judging by their open files.
#pragma once

#include <sys/types.h>

#include <set>
#include <span>

namespace banyan {

// `members` is an orphan's process tree. A process that only inherits input_pipe is no filter.
bool is_orphaned_filter(std::span<const pid_t> members, ino_t input_pipe);

// Whether killing an orphan's process tree may lose output.
bool may_write_output(std::span<const pid_t> members);

// The filters in the process tree of a running rank: the processes that read the stdout or stderr
// of an ancestor, as after `> >(gzip)`, and their descendants. The commands of a pipeline are not
// among them, because `zcat input | model` and `model | gzip` look alike.
std::set<pid_t> find_attached_filters(pid_t rank_pid);

}  // namespace banyan
