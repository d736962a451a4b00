# `status --stacks` left a rank stopped

**Found by** the independent tester of resident trees, with a rank in uninterruptible sleep.

**Cause.** The tracer attaches with SIGSTOP. It was killed at its timeout with that signal still pending.

**Fix.** After killing a tracer the daemon sends SIGCONT, which also discards a pending SIGSTOP, unless the rank was stopped before.

**Test.** The reproducer `stacks_leave_rank_stopped`. **Cost:** none expected.
