# The job's end truncated a wrapped program's core dump

- **Found** by the independent tester of the connectors. Behind `model || exit`, another rank's failure cut the dump after 5 s.
- **Cause.** The `SIGKILL` after the grace period spared only the dump of a rank's own process.
- **Fix.** `JobDescendants` spares every descendant that dumps core, and the node reports `CoreDumpPending` for it. After a signal, `kill` or
  the time limit the root ends the dump, also one that is first reported after the grace period.
- **Test.** The reproducer `wrapped_core_dump_is_truncated`.
- **Cost.** The result waits for these dumps too.
