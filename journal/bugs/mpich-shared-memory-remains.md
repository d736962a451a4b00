# MPICH 5's shared memory stayed if the nodes were not in rank order

The independent tester of the MPI connectors found it. An aborted job left a file in `/dev/shm` on each host.

**Cause.** The file's name has MPICH's node id, which follows the nodes' lowest ranks. Each daemon used its own id.

**Fix.** The daemon computes the id as MPICH does.

**Test.** The reproducer `mpich_shared_memory_remains`.

**Cost.** None.
