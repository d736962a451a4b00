# MPICH 5 counts as initialized after MPI_Finalize (open)

The independent tester of the clients found it. A death after `MPI_Finalize` ended an `auto` job of libbanyan ranks.

**Cause.** MPICH 5 sends PMI's finalize request only at the process's exit.

**Fix.** None: the daemon gets no request at `MPI_Finalize`. The manual now says so.

**Test.** The reproducer `mpich5_finalize_leaves_session_open`, which is expected to fail.
