# An earlier PMIx event aborted Open MPI 5 in MPI_Init

**Found by** the independent tester of the new event delivery, which had introduced it: status 71 after an earlier program of the job sent an event.

**Cause.** `EventDelivery` sent cached events to a default handler, and that of Open MPI 5 aborts. The library's delivery had sent none.

**Fix.** Only a handler for the event's code counts, for earlier events as for later ones.

**Test.** The reproducer `earlier_pmix_event_aborts_open_mpi`. **Cost:** none.
