// Slurm sends a signal to every process of a job or step: SIGTERM at its cancellation or time
// limit, and any signal for sbatch --signal. These are meant for the ranks, which get them too.
#pragma once

#include <sys/types.h>

#include <vector>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {

// Every signal that would end a process, except SIGKILL and those of hardware faults.
std::vector<int> list_scheduler_signals();

// Those that signal all processes of a daemon's ranks: the calling daemon, and in a Slurm job its
// ancestors, which include its task and slurmstepd.
std::vector<pid_t> list_signalling_processes();

void ignore_scheduler_signals();

// For a Slurm task, which must have one thread. With proctrack/linuxproc Slurm signals all of a
// task's descendants, but with proctrack/cgroup by default only the task. Unless an idle child gets
// the first signal too, this passes each one on to all descendants. Reaps the children.
void forward_signals_until_children_exit();

bool is_in_slurm_job();

// Does nothing outside a Slurm job. Otherwise this process and its forks ignore these signals, and
// SIGTERM stays pending for a signalfd. The caller must have one thread.
void tolerate_scheduler_signals();

// A non-blocking signalfd for SIGTERM. Requires tolerate_scheduler_signals in a Slurm job.
FileDescriptor open_sigterm_descriptor();

}  // namespace banyan::os
