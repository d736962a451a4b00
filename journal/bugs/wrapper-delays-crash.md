# Open: a wrapper hides a libbanyan program's crash

**Found by** the review of the promises (W10).

**Cause.** The rank is the wrapper, which also holds the session's socket, so the daemon sees nothing until it exits.

**Failed attempt.** The daemon identified the process that writes `Initialize` (`SO_PASSCRED`), polled it every 2 s, and declared the rank dead 2 to 4 s after
its end without `banyan_finalize`. The wrapper's exit replaced a provisional status of 1. An independent tester found three regressions:

- The death started the 5 s for ranks that cannot be told of it. With default options that killed scripts which were saving their results, also those of
  healthy ranks: `wrapped_death_kills_finished_survivors`.
- A peer aborted the job during the program's core dump, which truncated the dump and gave status 1 in place of 134: `early_death_truncates_wrapped_core`.
- An Open MPI program that the script started next hung in `MPI_Init`, probably because the daemon drops a dead rank's fence: `mpi_program_hangs_after_wrapped_death`.

Lost results are worse than the delay, so the attempt was undone. Exempting such deaths from the 5 s would not suffice: a peer that is told of the death
may call `banyan_abort`, which also kills a script that saves its results under release 0.2.0. Another attempt must defer that abort until the wrapper exits.

**Test.** `wrapper_delays_crash`, expected to fail. The three above must pass.
