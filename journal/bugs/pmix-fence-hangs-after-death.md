# A PMIx fence that listed a dead rank never returned

The independent tester of the MPI connectors found it. A fence that followed a failed one at once hung on the dead
rank's node.

**Cause.** The library waited for the rank, which was still registered when the fence began, and never called the
host.

**Fix.** Each call is now one entry of its rank in the daemon's fence: see [the main
entry](pmix-fence-skips-crashed-wrapped-rank.md).

**Tests.** The reproducer `pmix_fence_hangs_after_death` and `test_fences_with_a_dead_rank_fail_on_all_survivors`.

**Cost.** That of the main entry.
