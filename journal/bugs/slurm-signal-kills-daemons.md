# Slurm's --signal killed the daemons

**Found by** the independent tester of the clients and connectors: `scancel --signal=INT`, and HUP, QUIT, ALRM, XCPU and RTMIN, ended the job with
125 before the ranks had written their checkpoints.

**Cause.** Slurm signals every process of a step. Banyan's processes ignored only `SIGUSR1` and `SIGUSR2`.

**Fix.** Inside a Slurm job they ignore the other terminating signals too, and so does `banyan-pmix` everywhere. `si_code` distinguishes their own `SIGALRM`.

**Test.** The reproducer `slurm_signal_kills_daemons`.

**Open.** `--signal=TERM` still ends the daemons after the documented 7 s, and the message blames the nodes: `slurm_term_request_ends_job`.
The signal equals that of a cancellation, after which the daemons must remove their files before Slurm's `SIGKILL`. Asking `slurmctld` for
the job's state could distinguish them; that was not tried.
