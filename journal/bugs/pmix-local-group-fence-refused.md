# A fence over a group of one node's ranks was refused

The independent tester of the clients found it, with OpenPMIx 4.2.

**Cause.** The library constructs such a group without the host, so the new fence code did not know its name.

**Fix.** `banyan-pmix` answers group requests itself: see [the main entry](pmix-group-hangs-after-death.md).

**Test.** The reproducer `pmix_local_group_fence_refused`.

**Cost.** None.
