// The tree signals the ranks of a step itself, and so does Slurm. The step's launcher is a process
// of the member's script, so it gets the same signals, and must neither repeat them nor die of
// them.
#pragma once

#include <sys/types.h>

#include <span>

namespace banyan::cli {

// From now on the process discards the signals of os::list_scheduler_signals that these processes
// send. Other senders' signals have their present effect. Call it once, with one thread.
void ignore_signal_senders(std::span<const pid_t> pids);

// Extends that to the handlers that have been installed since. Without senders it does nothing.
void filter_signal_handlers();

}  // namespace banyan::cli
