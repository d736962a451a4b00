# A lost node hung an MPI job whose ranks had used libbanyan

- **Found by** the independent tester of the MPI connectors.
- **Cause.** A rank that had called `banyan_init` counted as told of deaths even while it was blocked in MPI.
- **Fix.** A rank with an open PMI session never counts as told, and a later `MPI_Init` repeats the check.
- **Test.** `tests/reproducers/mpi/dead_node_hangs_mpi_after_libbanyan.sh` and `JobProtocolTest.EndsAJobWhoseSurvivorHasBothInterfacesOpen`.
- **Cost.** With `--on-failure auto`, a death now ends the job 5 s later if a running survivor finalized libbanyan before it, or has MPI initialized. `--on-failure continue` keeps such survivors running.
