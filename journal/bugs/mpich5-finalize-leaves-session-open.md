# MPICH 5 counts as initialized after MPI_Finalize (open)

The independent tester of the clients found it. A death after `MPI_Finalize` ended an `auto` job of libbanyan ranks.

**Cause.** MPICH 5 sends PMI's finalize request only at the process's exit.

**Fix.** None: the daemon gets no request at `MPI_Finalize`. The manual now says so. `MPIR_pmi_finalize` sends the request only with
`MPIR_CVAR_FINALIZE_ATEXIT`, which delays that function itself until the exit. To treat a rank with both interfaces as finalized would
bring back [a hang](dead-node-hangs-mpi-after-libbanyan.md).

**Test.** The reproducer `mpich5_finalize_leaves_session_open`, which is expected to fail.
