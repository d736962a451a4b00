# A failed MPI_Comm_connect reached only its root

A tester of the connectors found it. The other rank spun until the time limit.

**Cause.** Open MPI does not broadcast a failed lookup, and only a spawn's was handled.

**Fix.** All first exchanges are. The root's own publication tells whether other ranks wait ([design](../open-mpi-handshake.md)).

**Test.** The reproducer `failed_connect_reaches_only_root`.
