# The report of an unstarted job had no size

- **Found** by the independent tester of the operator's tools. `wait --report` had 0 nodes and 0 ranks.
- **Cause.** Only a run set the size.
- **Fix.** `JobQueue::finish_job` takes it from the job's shape if the result has none.
- **Test.** The reproducer `queue/unstarted_job_report_has_no_size`.

**Cost.** None expected.
