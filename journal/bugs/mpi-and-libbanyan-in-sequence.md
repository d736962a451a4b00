# A job that used MPI and libbanyan in turn was ended

- **Found by** the independent tester of the client library.
- **Cause.** The MPI front end took `banyan_finalize` for an exit, and ended the job at a local death even after all ranks had finalized MPI.
- **Fix.** `check_ended_ranks` considers only exits, and only while a live local rank has MPI initialized.
- **Test.** `tests/reproducers/mpi/mpi_and_libbanyan_in_sequence.sh`.
- **Cost.** None known.
