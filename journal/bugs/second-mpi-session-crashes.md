# A second MPI session crashes MPICH 4.0 and Intel MPI

An independent tester listed it as a lead, and a developer reproduced it. After `MPI_Session_finalize` of the only session, the next session
ends with SIGSEGV. MPICH 5 and Open MPI 5 with `ob1` pass. With UCX forced on loopback, Open MPI 5 failed in its first session, also under `mpirun`.

**Cause.** It is in the libraries: under their own `mpiexec`, MPICH 4.0 crashes in `MPI_Session_init` too, and Intel MPI aborts there.

**Open.** No fix was attempted.

**Test.** `second_mpi_session_crashes`.
