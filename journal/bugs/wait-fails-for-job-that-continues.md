# `wait` returned 125 for a job that then succeeded

- **Found** by a tester. A script that submits again on 125 would run it twice.
- **Cause.** An unknown outcome had the status of a failure.
- **Fix.** It is 123, if the tree may be running or the store has the job as unfinished.
- **Test.** The reproducer `queue_store/wait_fails_for_job_that_continues`.
