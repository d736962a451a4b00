# The death of a child's rank 0 in MPI_Init hung the job

A tester of the connectors found it. The child's other rank spun until the time limit.

**Cause.** Nothing ended a child that lost a rank after its first fence.

**Fix.** Any death before the end of the handshake does ([design](../open-mpi-handshake.md)).

**Test.** The reproducer `death_of_child_root_hangs_job`, and `test_spawn_faults.py`.
