# Slurm's warning signal ended a member's step

A tester found it. The ranks were killed after `KillWait`, and `USR1` arrived twice.

**Cause.** The inner launcher is a process of the daemons' step, and took Slurm's signal for its user's.

**Fix.** In a Slurm job it also discards the signals of the daemon's ancestors, which include the task and `slurmstepd`
([warning-signal-kills-step.md](warning-signal-kills-step.md)).

**Test.** The reproducer `slurm_warning_signal_ends_step`.

**Cost.** With local daemons in a Slurm job, a shell that is still an ancestor of the daemon cannot signal an inner launcher.
