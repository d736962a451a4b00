# A failure during a failover did not count as the first

- **Found** by the developer who fixed [a related bug](early-failure-is-not-first.md), from a tester's lead. A rank of member 0 exited with 3 while
  the root was being replaced, member 1 with 7 six seconds later, and the launcher returned 7.
- **Cause.** The root dropped `JobFailed` if the launcher had no link, and never repeated it.
- **Fix.** It repeats the frame for each failed, unfinished job when the launcher reconnects.
- **Test.** The reproducer `operator/failure_during_failover_is_not_first`.
- **Remains.** Failures within one disconnection are not ordered by their time.
- **Cost.** One frame per such job and reconnection.
