# A rank's next MPI program hangs the job after an early exit (open)

A developer reproduced a tester's lead with Open MPI 4 and 5 and MPICH 4 and 5. In `model; postprocess`, one rank's model exited without
`MPI_Finalize`, and the job ran until its time limit.

**Cause.** Only the exit of a rank's own process ended the job. The peers waited for that rank in the model, and its next program waited for them in `MPI_Init`.

**Failed attempt.** A rank that initialized after such an exit entered a fence with a tag of its own, and the job ended unless all ranks entered it
within 10 s. An independent tester showed that this killed healthy jobs, which is worse than the hang, so it was undone:

- One rank runs a serial step between the two programs: `serial_step_exceeds_restart_timeout`.
- MPICH 5 reports `MPI_Finalize` only in its exit handler, which `exec` and `_exit` skip: `finalized_mpich5_counts_as_early_exit`.

**No fix.** Ending the job only while a peer is still in the earlier program would pass those two tests. But that peer may be writing its results, and
need no other rank: `slow_peer_exceeds_restart_timeout`. The daemon sees the same events in that job and in the one that hangs, because MPI's messages bypass it.

**Test.** The reproducer `next_program_hangs_after_early_exit`, an expected failure. The three above must pass.

**Related.** If the script continues without MPI, the peers wait until it exits: `wrapper_delays_early_exit`, an expected failure. Ending the job
at the program's exit was not built: it would kill scripts that save their logs, and [lose their status](peer-abort-replaces-wrapped-exit.md).
The [attempt for libbanyan](wrapper-delays-crash.md) does not apply, because that exit is no certain death: until its second program starts,
the healthy job of `serial_step_exceeds_restart_timeout` also has a script that continues after an unfinalized exit, and that of `slow_peer_exceeds_restart_timeout` a
peer that stays initialized. Either can last for any time, so a rule that ends the hanging job also ends a healthy one. A crash is no different, since a script may retry.

**The program's status.** banyan's PMIx client could report it, and the hanging reproducers have a signal or a status of 3 where the healthy ones have 0. That separates these scripts but not their classes:
`slow_peer_exceeds_restart_timeout` with a status of 1 and `;` is as healthy. It was not built.
