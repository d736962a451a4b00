# `wait` and `--after` did not know an old attached job

- **Found** by a tester. It had left both the root's memory and the log.
- **Cause.** Only detached results were stored.
- **Fix.** Attached results are appended within 50 ms, and synced with the next snapshot.
- **Test.** The reproducer `queue_store/old_attached_job_is_unknown`.
- **Cost.** About 40 bytes and the message per attached job.
