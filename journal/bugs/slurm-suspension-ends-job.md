# A Slurm suspension ends the job (open)

**Found by** the independent tester of the clients and connectors: `scontrol suspend` for 10 s gave 125 and "lost n1, n2". 7 s was survived,
and 14 s also ended a resident tree. srun survives it.

**Probable cause.** Slurm stops the root, the daemons and the watchdogs together, and the 8 s leases have expired when they resume.

**No fix was tried.** The fault model covers pauses of up to 3 s. A node cannot tell this pause from one of its own, after which it must end its ranks.

**Test.** The reproducer `slurm_suspension_ends_job`, an expected failure.

**Fixed later:** see [signal-state.md](../signal-state.md).
