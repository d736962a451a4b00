# A PMIx client on one rank ended a later MPICH program

The independent tester of the PMIx fixes found this regression: the job ended with a false "MPI ranks wait for rank N".

**Cause.** The check that a node's ranks have all called `MPI_Init` as often as an MPICH rank counted PMIx sessions too.

**Fix.** It counts PMI-1 sessions.

**Test.** The reproducer.

**Cost.** None.
