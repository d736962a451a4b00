# A rank's next MPI program hung the job after an early exit

A developer reproduced a tester's lead with Open MPI 4 and 5 and MPICH 4 and 5. In `model; postprocess`, one rank's model exited without
`MPI_Finalize`, and the job ran until its time limit.

**Cause.** Only the exit of a rank's own process ended the job. The peers waited for that rank in the model, and its next program waited for them in `MPI_Init`.

**Fix.** A rank that initializes after such an exit enters a fence with a tag of its own. The job ends unless all ranks enter it within 10 s.
Ending it at once would break scripts whose program fails on all ranks and is started again, which worked before.

**Tests.** The reproducers `next_program_hangs_after_early_exit` and, from the independent tester of the clients, `next_program_hides_crash`.

**Cost.** The job also ends if the ranks' early exits are more than 10 s apart, or if the other ranks did finalize. MPICH 5 reports
`MPI_Finalize` only in its exit handler, so its `_exit` or crash after that call counts as an early exit.

**Open.** If the script continues without MPI, the peers wait until it exits: `wrapper_delays_early_exit`, an expected failure. Ending the job
at the program's exit was not built: it would kill scripts that save their logs, and [lose their status](bug-peer-abort-replaces-wrapped-exit.md).
