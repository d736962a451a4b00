# A read-only `/dev/shm` failed an Open MPI job

- **Found** as a lead by an independent tester. The job got 125 and a message that names the directory; `mpirun` runs it.
- **Cause.** The session directory was always there. Its name is in the ranks' variables before it is created.
- **Fix.** Before a job's ranks start, each node selects the first writable one of the directories that `--broadcast` uses. Nested launchers recognize all of them.
- **Test.** `guards/read_only_shm_fails_open_mpi.sh`.
- **Cost.** One `access` call per job and node.
