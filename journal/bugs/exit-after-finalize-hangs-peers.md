# A rank that finalized and exited left its local peers waiting

The independent tester of the MPI connectors found it. With `./pre && ./model`, a failure of `pre` on one rank hung
the others in `MPI_Init`.

**Cause.** The peers waited inside OpenPMIx or in MPICH's shared memory, so no fence reached the daemon, and the
daemon checked only a rank's first program for ended peers.

**Fix.** Each call is now one entry of its rank in the daemon's fence: see [the main
entry](pmix-fence-skips-crashed-wrapped-rank.md). For MPICH, `JobContext::require_local_ranks` compares how often
the ranks have initialized.

**Tests.** The reproducer `exit_after_finalize_hangs_peers` and
`test_fence_with_finalized_and_exited_ranks_ends_the_job`.

**Cost.** That of the main entry.
