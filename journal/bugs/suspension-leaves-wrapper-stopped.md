# `sg`, `su` and `runuser` stayed stopped after Ctrl-Z and `fg`

**Found by** a tester: the job hung until its time limit.

**Cause.** These wrappers stop themselves when they see their child stopped. One that had collected that status before its own stop did so after the `SIGCONT`.

**Fix.** No parent runs while its child is stopped: the daemon stops a tree level by level, waits for each parent, and continues children first.
A repeated `SIGCONT` was rejected, since no delay is long enough on a loaded node. The watchdog cannot wait when a lease has expired, so it has only the second order.

**Test.** The reproducer. **Cost:** a suspension waits about 1 ms per level, and at most 0.5 s for the ranks and again for the orphans.
