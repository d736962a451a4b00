# Open MPI 5 hung after an asynchronous start with a late rank

A developer had recorded it without a test. With 3 ranks on one node, of which rank 1 or 2 is 1.2 s late, the job hangs after `MPI_Init` at
0ba720e, and under Open MPI's own `mpiexec`.

**Cause and fix.** The hang no longer occurs. It matches the shared memory key that Open MPI gets with `PMIX_IMMEDIATE`, which
[5c5e56c made wait](async-start-reads-previous-program.md) after the entry was written; we did not bisect. 72 more starts with other
placements and delays all passed.

**Test.** The reproducer `async_start_hangs_with_late_rank`.

**Cost.** None: no code changed for it.
