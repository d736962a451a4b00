# `stop --keep-queue` failed a job whose ranks had all exited with 0

- **Found** by a tester. The daemon was paused at the exit, and the job's dependent failed.
- **Cause.** The root withdrew only a time limit when every node reported that its ranks had succeeded before the end.
- **Fix.** It also withdraws the stop of a detached job, unless a signal has stopped the tree: that may have reached the ranks first.
- **Test.** The reproducer `queue_store/stop_fails_job_that_has_succeeded`.
