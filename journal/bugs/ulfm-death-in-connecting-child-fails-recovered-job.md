# A child rank's death during its connection failed a recovered job

A tester of the connectors found it. The status was 14.

**Cause.** The child's other rank got an error in `MPI_Init`, and aborted.

**Fix.** It gets none, and the child is withdrawn ([design](../open-mpi-handshake.md)).

**Test.** The reproducer `ulfm_death_in_connecting_child_fails_recovered_job`, and `test_spawn_faults.py`.
