# `wait` ignored the log after `stop`

- **Found** by the independent tester of the operator's tools. It gave 2 for a job whose result `log` printed.
- **Cause.** A missing tree file was a usage error.
- **Fix.** A missing tree file with an event log counts as a lost tree.
- **Test.** The reproducer `queue/wait_ignores_log_after_stop`.

**Cost.** None expected.
