# Open: a read-only `/dev/shm` fails an Open MPI job

- **Found** as a lead by an independent tester. The job gets 125 and a message that names the directory; `mpirun` runs it.
- **Cause.** The session directory is always there. Its name is in the ranks' variables before it is created.
- **Open.** No code was tried. A fallback must be chosen before any rank starts, and nested launchers must recognize it.
- **Test.** `guards/read_only_shm_fails_open_mpi.sh`, an expected failure.
