# A handler registered after MPI_Init got no earlier PMIx event

**Found by** the independent tester of the new event delivery, which had introduced it, with Open MPI 4.1.

**Cause.** The cached event went to Open MPI's default handler, and the client then counted as having received it.

**Fix.** That of [the abort in Open MPI 5](earlier-pmix-event-aborts-open-mpi.md).

**Test.** The reproducer `mpi_init_consumes_pmix_event`. **Cost:** none.
