# `MPI_Init` after `banyan_finalize` hung or ended the job

- **Found by** the independent tester of the MPI connectors.
- **Cause.** `banyan_finalize` ended the rank for every interface.
- **Fix.** For PMI, only the process's exit ends a rank (`Job::exited_local_ranks`).
- **Test.** `tests/reproducers/mpi/mpi_after_banyan_finalize_fails.sh`.
- **Cost.** None known.
