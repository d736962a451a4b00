#pragma once

#include <sys/types.h>

namespace banyan::os {

// Whether every thread of the process has been killed or is exiting. Its pidfd becomes readable
// only after the kernel has written a core dump and released the memory, which can take seconds.
bool is_process_terminating(pid_t pid);

bool is_dumping_core(pid_t pid);

// The wait status of a process that is dumping core or releasing its memory, or 0. Linux hides it
// during a dump before 5.17, and for a process that the caller may not trace.
int find_pending_wait_status(pid_t pid);

}  // namespace banyan::os
