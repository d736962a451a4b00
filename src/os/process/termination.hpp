#pragma once

#include <sys/types.h>

namespace banyan::os {

// Whether every thread of the process has been killed or is exiting. Its pidfd becomes readable
// only after the kernel has written a core dump and released the memory, which can take seconds.
bool is_process_terminating(pid_t pid);

// Whether the process, which need not be a child, has exited or is dumping core. False in case of
// doubt.
bool has_process_ended(pid_t pid);

// The signal for which the process is dumping core, or 0. Linux hides it before 5.17, and for a
// process that the caller may not trace.
int find_core_dump_signal(pid_t pid);

}  // namespace banyan::os
