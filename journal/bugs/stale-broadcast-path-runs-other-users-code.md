# Another user could provide the libraries of a broadcast job's successor

A reviewer read it in the code, and a script confirmed it.

**Cause.** `LD_LIBRARY_PATH` named the job's directory in `/dev/shm`. Any user can list that name, and create it after the job or on another host, where `sbatch` has taken the variable.

**Fix.** The variable names a link with a random name inside the private directory. A script's `$0` does not reveal it. A path below the daemon's descriptors would also resist a leaked variable, but fails in a user namespace.

**Test.** The reproducer `stale_broadcast_path_runs_other_users_code`.

**Cost.** One link per program and node.
