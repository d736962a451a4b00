# An Open MPI job that a spawned worker had launched hung in MPI_Init

A tester found it. It connected to the worker's parent port.

**Cause.** `OMPI_PARENT_PORT` was inherited. Open MPI sets it in the spawn request, so it is not among the launch's changes.

**Fix.** It is an identity variable, like `OMPI_COMMAND` and `OMPI_ARGV`.

**Test.** The reproducer `job_launched_by_child_hangs_in_mpi_init`.

**Cost.** None.
