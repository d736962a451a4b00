// Identifies the process that writes to a rank's PMI-1 socket. It can be any descendant of the
// rank.
#pragma once

#include <sys/types.h>

#include <span>
#include <string_view>

namespace banyan::pmi {

// Makes receive_from_rank report the sender of what is written from now on.
void enable_sender_ids(int socket);

// As a non-blocking recv. `sender_pid` must be null before enable_sender_ids. It becomes 0 if the
// sender is unknown.
ssize_t receive_from_rank(int socket, std::span<char> buffer, pid_t* sender_pid);

// Sends SIGSTOP to `pid`, a sender on a rank's socket, if its environment names the job or it is a
// descendant of the daemon. The environment of an execute-only or set-ID program is unreadable.
void stop_job_process(pid_t pid, std::string_view job_name);

}  // namespace banyan::pmi
