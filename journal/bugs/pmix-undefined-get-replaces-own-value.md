# A get with PMIX_RANK_UNDEF replaced the reader's own values

The independent tester of the core found it, in a job on one node.

**Cause.** The library answered with all ranks' entries under no rank, which a client stores as its own.

**Fix.** `banyan-pmix` answers on one node too, with the one entry and its owner.

**Test.** The reproducer `pmix_undefined_get_replaces_own_value`.

**Cost.** None.
