# A death ended a job with --on-failure continue if a wrapper selected the asynchronous start-up

**Found by** the developer of [the earlier fix](continue-ends-async-mpi-job.md).

**Cause.** The daemon read Open MPI's parameters from the job's environment.

**Fix.** It reads them from the initial environment and the directory of each program that connects. The job's apply only if those are unreadable.

**Test.** The reproducer `wrapper_async_start_is_ignored`.

**Cost.** With `continue`, the parameter files are read once per rank. A parameter that the program itself sets is not seen.
