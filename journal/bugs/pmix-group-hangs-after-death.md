# A PMIx group operation hung after a local member's death

The independent tester of the core found it, with `--on-failure continue`.

**Cause.** Fences were entered per rank, but group requests still went to OpenPMIx, which calls the host only when its own
count of local members is complete.

**Fix.** `banyan-pmix` answers group requests itself, as fences. Their format changed once, in 4.2.4; we compared the clients
of 4.2.0 to 5.0.12. A fence now has a tag in its subject, here a hash of the operation and the group's name, so group
operations, connects and fences no longer complete each other. A member's `PMIX_GROUP_INFO` is a value in the store.

**Test.** The reproducer `pmix_group_hangs_after_death`, `test_death_fails_a_pending_group_operation`,
`test_group_operations_match_by_name` and `test_each_call_is_one_entry_of_its_rank`.

`pmix_client.c` expected an error if two ranks construct groups of different names, because those shared a fence. Each
now waits for its own group, so the test gives them a timeout and expects that error. This showed that a call that had
timed out ended the job when a missing participant exited; it no longer does.

**Cost.** A group within one node now reaches the daemon.

The independent tester of the clients also found the pairing with fences; its reproducer is `pmix_fence_overtakes_group`.
