# A PMIx fence was paired with other ranks' group operation

The independent tester of the core found it. The fence succeeded 2 s before a rank entered it.

**Cause.** A fence was entered at once, and an earlier nonblocking construction only with the last local member's.

**Fix.** `banyan-pmix` answers group requests itself: see [the main entry](pmix-group-hangs-after-death.md).

**Test.** The reproducer `pmix_fence_pairs_with_group`.

**Cost.** None.
