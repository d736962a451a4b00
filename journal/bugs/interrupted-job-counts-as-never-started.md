# After a resume, a job that had been running was reported as never started

- **Found** by a tester. Its time limit had expired before the resume.
- **Cause.** The overdue timer finished the job before the new tree had counted the interrupted attempt.
- **Fix.** Any abort of such a job counts that attempt.
- **Test.** The reproducer `queue_store/interrupted_job_counts_as_never_started`.
