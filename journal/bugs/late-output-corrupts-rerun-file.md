# A stalled file system lost a failed job's output, or moved it to the rerun's files

- **Found** by the independent tester of the operator's tools, with `fsfreeze`. `run` returned 3 after 15 s. A cold run's file stayed empty, and a
  successful resident rerun's files had about 200,000 lines of the failed run.
- **Cause.** The root extended the end timeout for the launcher's output, but not for files that nodes write. A removed job kept writing.
- **Fix.** A node reports `FileOutputPending`, which extends the timeout. After a signal, `kill` or the time limit it produces a warning instead.
  `RemoveJob` discards unwritten batches. A write that has begun cannot be cancelled, so that daemon's later truncation waits for it (`InodeLock`).
- **Remains.** After that warning, one blocked write per node can still follow a truncation by another daemon (`blocked_write_reaches_cold_rerun`, an expected failure).
- **Failed attempt.** With `F_OFD_SETLKW` around the write and the truncation, that script passed. But a rank that locks its own log and prints 20 MB then
  hung until its time limit, so the lock was removed.
- **Tests.** The reproducers `late_output_corrupts_rerun_file`, `stall_drops_failed_job_output` and `killed_job_output_corrupts_rerun_file`.
- **Cost.** A failed job waits for a hung file system without limit, as a successful one does. One more `fstat` per output file.
