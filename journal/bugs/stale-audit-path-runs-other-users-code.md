# Another user could put code at a rank's library path

A tester found it after an upgrade in place, in a successor job and in a program with a saved environment.

**Cause.** The path was in `/dev/shm`, and existed only on one node while its daemon lived. `I_MPI_PMI_LIBRARY` had the same fault.

**Fix.** The path is [below the daemon's descriptors](../client-loader.md#the-path-after-an-upgrade-in-place).

**Test.** The reproducer `stale_audit_path_runs_other_users_code`, whose other user now knows every path of the rank.

**Cost.** None.
