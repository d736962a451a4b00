# Open: SIGKILL of both daemon and watchdog leaves strays

**Found by** the review of the promises (W17).

**Cause.** Only the kernel can then act, and it signals one process group per rank.

**Fix.** None. [process-management.md](../process-management.md#descendants-that-leave-the-ranks-process-group) compares seven mechanisms; none was built.

**Test.** `killed_daemon_and_watchdog_leave_strays`, expected to fail.
