# `wait` gave 125 for a finished job that the tree no longer had

- **Found** in the project's own records (a forgotten result), and by the independent tester of the operator's commands. Clients that polled got 125
  for a successful job if `stop` came first.
- **Cause.** Only the root's ledger could answer. Two rotations of the log also removed the only trace of a job that was still queued or running,
  which left `run --log` without its first events.
- **Fix.** `job_finished` has the field `exit_status`. `wait` reads it if the tree is lost or does not know the job, and only from a file that no
  other user can write. A rotation takes over the events of unfinished jobs. A cold launch's `--log` is no longer rotated. Storage is bounded, so a
  result beyond both the ledger's 32,768 and the two log files is still unknown.
- **Test.** `operator/stop_fails_polling_waits`, `operator/run_log_loses_events` and `test_job_records.py`.
  `test_tree_remembers_the_last_1024_detached_jobs` expected the wrong 125; it now checks the bound with `jobs`, and the 125 after removing the log.
- **Cost.** `FILE.log.1` can exceed 4 MiB by the retained events, at most 48 MiB.
