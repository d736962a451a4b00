// Slurm sends a signal to every process of a job or step: SIGTERM at its cancellation or time
// limit, and SIGUSR1 or SIGUSR2 for sbatch --signal. These are meant for the ranks, which get them
// too.
#pragma once

namespace banyan::os {

// Does nothing outside a Slurm job. Otherwise this process and its forks ignore SIGUSR1 and
// SIGUSR2, and SIGTERM only raises SIGALRM after the ranks' grace period.
void tolerate_scheduler_signals();

// SIGALRM after tolerate_scheduler_signals in a Slurm job, else SIGTERM.
int get_termination_signal();

}  // namespace banyan::os
