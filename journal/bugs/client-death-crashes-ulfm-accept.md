# A client's death crashed a rank in MPI_Comm_accept

A tester found a SIGSEGV in `ompi_comm_revoke_local` when the client died in the handshake's last step.

**Cause.** Open MPI 5 crashes on a death event in that step. The event was delayed only for a spawned job's rank.

**Fix.** It is delayed for a rank of any other job.

**Test.** The reproducer `client_death_crashes_ulfm_accept`.

**Cost.** Open MPI learns of those deaths 0.5 s later.
