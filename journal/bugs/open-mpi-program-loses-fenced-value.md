# An Open MPI program lost the values of its own fence across jobs

A tester of the connectors found it. A get failed once the other job had ended.

**Cause.** Every plain fence of such a program counted as `MPI_Comm_disconnect`.

**Fix.** Only one without directives, among ranks that have been connected, does ([design](../values-across-jobs.md)).

**Test.** The reproducer `open_mpi_program_loses_fenced_value`.
