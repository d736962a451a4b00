# PMIx_Finalize hid an MPICH rank's exit before MPI_Finalize

The independent tester of the clients found it. The other ranks waited until the time limit.

**Cause.** PMI-1 and PMIx shared one session per rank.

**Fix.** A rank is finalized only when neither protocol has a session.

**Test.** The reproducer `pmix_finalize_hides_mpi_exit`.

**Cost.** None.
