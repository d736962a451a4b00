# `log FILE` printed another run's events

- **Found** by the independent tester of the operator's tools. They came from `FILE.1`.
- **Cause.** It read the file as a tree's log, which rotates.
- **Fix.** It reads only the file.
- **Test.** `queue/run_log_shows_other_run` in the reproducers.
- **Cost.** Only `log --tree` merges a tree's two files.
