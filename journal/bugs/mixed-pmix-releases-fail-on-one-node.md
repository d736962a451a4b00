# PMIx 3.2 and a newer release fail in one job

The independent tester of the PMIx fixes found it: a program of one crashes in `MPI_Init` before or after a program of the other, also on one node.

**Open.** There was no time for an attempt.

**Test.** The reproducer, as an expected failure.
