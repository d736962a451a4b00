# Nodes of one machine shared Open MPI's files in the user's backing directory

The independent tester of the MPI connectors found it. Ranks crashed in the shared memory transport.

**Cause.** Open MPI names a file by host, job and local rank. Only the default directory differed between nodes.

**Fix.** A node that shares its machine, in a job on several nodes, gives its ranks a subdirectory of the user's directory.

**Test.** The reproducer `own_backing_directory_collides`.

**Cost.** Ranks of such a node see a longer value of the variable. A value that a wrapper script sets is not changed.
