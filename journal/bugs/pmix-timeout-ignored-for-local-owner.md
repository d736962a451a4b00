# A PMIx get of a local rank ignored its timeout

The independent tester of the MPI connectors found it. A get with `PMIX_TIMEOUT` of 10 s failed after 0.5 s, when its owner
committed another key.

**Cause.** Such gets were left to OpenPMIx, which ends them at the owner's first commit, or after 2 s. The same
cause failed the asynchronous `MPI_Init` of Open MPI 4.1 with PMIx 3.2 on one node if a rank was 2 s late.

**Fix.** `LocalGets` answers them from the commits that `banyan-pmix` inspects, in any encoding, and the daemon times
them as it does those of other nodes. Two suspicions of the tester were confirmed on the way: `PMIX_TIMEOUT` 0 meant
2 s instead of no limit, and a key was searched as a substring, so a value could end the wait. The stored data now lists
the offsets of its entries.

**Test.** The reproducer `pmix_timeout_ignored_for_local_owner`, `test_get_waits_for_its_key`, and
`test_asynchronous_start_waits_for_a_late_local_rank`, now also with PMIx 3.2.

**Cost.** 8 bytes per rank and 4 per key in the store. The server unpacks each commit twice more, and keeps a second
copy of its local scope. Before the first fence, a get waits for a local owner's first commit without a limit.
