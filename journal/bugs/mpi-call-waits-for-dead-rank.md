# An MPI call waits for a dead rank (open)

The independent review of the project's records listed it. With `--on-failure continue`, `MPI_Barrier` with a killed rank still waits at a time limit of 14 s,
in all six tested libraries.

**Cause.** The call waits inside the MPI library, and sends no request to the daemon.

**Fix.** None: banyan could only end the survivors, which that option forbids. Open MPI 5 does not wait with `--mca mpi_ft_enable 1`. That is
not the default here, because it turns on Open MPI's own fault tolerance for programs that did not ask for it.

**Test.** The reproducer `mpi_call_waits_for_dead_rank`, which is expected to fail.
