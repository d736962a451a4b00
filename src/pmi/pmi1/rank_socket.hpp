// The process that writes to a rank's PMI-1 socket can be any descendant of the rank.
#pragma once

#include <sys/types.h>

#include <string_view>

namespace banyan::pmi {

// Sends SIGSTOP to `pid`, a sender on a rank's socket, if its environment names the job or it is a
// descendant of the daemon. The environment of an execute-only or set-ID program is unreadable.
void stop_job_process(pid_t pid, std::string_view job_name);

}  // namespace banyan::pmi
