# A wrapped rank hung if a peer had waited for it before banyan_init

A tester found it in a random workload below Python's `subprocess`.

**Cause.** The daemon had written a `Replies` frame to the inherited socket, which the wrapper closed. The frame stayed counted, so the library waited for it.

**Fix.** Replies stay in the outbox until a process has claimed the session.

**Test.** The reproducer `wrapped_rank_hangs_after_early_receive`.

**Cost.** None.
