// Slurm sends a signal to every process of a job or step: SIGTERM at its cancellation or time
// limit, and any signal for sbatch --signal. These are meant for the ranks, which get them too.
#pragma once

namespace banyan::os {

// Ignores every signal that would end the process, except SIGKILL and those of hardware faults.
void ignore_scheduler_signals();

// Does nothing outside a Slurm job. Otherwise this process and its forks ignore these signals, but
// SIGTERM ends them with SIGALRM after the ranks' grace period.
void tolerate_scheduler_signals();

// SIGALRM after tolerate_scheduler_signals in a Slurm job, else SIGTERM.
int get_termination_signal();

// For the reader of a signalfd, which also gets ignored signals. `signal_code` is si_code.
bool is_tolerated_signal(int signal_code);

}  // namespace banyan::os
