# A PMIx fence's timeout shifted the rank's later fences

The independent tester of the MPI connectors found it. After a timeout, a rank's second fence was paired with the
others' first.

**Cause.** The library dropped the call without telling the host.

**Fix.** Each call is now one entry of its rank in the daemon's fence: see [the main
entry](pmix-fence-skips-crashed-wrapped-rank.md). The daemon runs the timer, and a call that times out keeps its
entry.

**Tests.** The reproducer `pmix_fence_timeout_shifts_later_fences` and `test_each_call_is_one_entry_of_its_rank`.

**Cost.** A program that repeats a fence after a timeout enters the next fence. `PMIX_TIMEOUT` now also covers the
wait for other nodes.
