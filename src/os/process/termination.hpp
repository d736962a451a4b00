#pragma once

#include <sys/types.h>

#include <cstdint>

namespace banyan::os {

// Whether every thread of the process has been killed or is exiting. Its pidfd becomes readable
// only after the kernel has written a core dump and released the memory, which can take seconds.
bool is_process_terminating(pid_t pid);

// A process that need not be the caller's child, so that its id can be reused at any time. Unlike a
// pidfd, it takes no descriptor.
struct ProcessIdentity {
  pid_t pid = 0;
  uint64_t start_time = 0;  // 0 if unknown
};

ProcessIdentity identify_process(pid_t pid);
// Whether the process is terminating or gone.
bool has_process_ended(const ProcessIdentity& process);

bool is_dumping_core(pid_t pid);

// The wait status of a process that is dumping core or releasing its memory, or 0. Linux hides it
// during a dump before 5.17, and for a process that the caller may not trace.
int find_pending_wait_status(pid_t pid);

}  // namespace banyan::os
