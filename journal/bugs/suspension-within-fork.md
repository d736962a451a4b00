# A short suspension leaves a forked child stopped

**Symptom.** `test_sigcont_right_after_sigtstp_leaves_nothing_stopped` timed out once, and its commands hung in 3 of 3,300 runs with 16 at a time on three CPUs.
The ranks had exited, and a child of their shell was stopped before its `execve`. It held stdout, so the job waited for `--filter-timeout`.

**Cause.** The kernel gives the child of a fork that is in progress the signals that its process group gets meanwhile. It records `SIGSTOP` so, but drops a `SIGCONT`
that has no handler. The child is not yet in `/proc` either. So if both signals arrive within one fork, it starts stopped.

**Fix.** Before it continues a suspended job, a daemon waits for up to 0.5 s until no thread of the ranks' process trees is running or uninterruptible. A stopped thread is in no fork.

**Rejected.** A second `SIGCONT` later would also continue a process that a debugger or the watchdog has stopped.

**Test.** `test_suspension_within_a_fork_leaves_no_child_stopped` has forks of 30 ms. It failed 4 of 4 runs before, and passed 60 of 60 with six at a time. A first version
passed without the fix, because each suspension's `SIGCONT` released the child of the previous one.

**Cost.** One read of `/proc` per thread at a resume, and 0.5 s of the daemon's event loop if a rank waits for a hung file system. A fork that takes longer than that, or one in an orphan, is not covered.
