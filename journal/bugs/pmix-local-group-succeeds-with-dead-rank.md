# A group of one node's ranks was constructed with a dead member

The independent tester of the clients found it, with OpenPMIx 4.2.

**Cause.** The library constructs such a group without the host, and no longer counted the deregistered rank.

**Fix.** `banyan-pmix` answers group requests itself: see [the main entry](pmix-group-hangs-after-death.md).

**Test.** The reproducer `pmix_local_group_succeeds_with_dead_rank`.

**Cost.** None.
