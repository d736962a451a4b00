# With OpenPMIx 5.0, a failed fence returned success

The independent tester of the MPI connectors found it. After a death, 5 of 7 survivors got `PMIX_SUCCESS` from a fence
with the dead rank.

**Cause.** The library overwrites the host's error status after its response to the first local client. Our tests of
deaths ran only with 4.2.2, which does not.

**Fix.** Each call is now one entry of its rank in the daemon's fence: see [the main
entry](pmix-fence-skips-crashed-wrapped-rank.md). `banyan-pmix` writes each response itself.

**Tests.** The reproducer `pmix5_fence_succeeds_with_dead_rank` and
`test_fences_with_a_dead_rank_fail_on_all_survivors`, with each supported release.

**Cost.** That of the main entry.
