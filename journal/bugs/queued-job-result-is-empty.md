# A job that ended before its retry lost its details

- **Found** by the independent tester of the operator's commands. The report had no ranks, hosts or usage.
- **Cause.** Ending a waiting job made a new result.
- **Fix.** It changes the status and reason of the last attempt's result.
- **Test.** The reproducer `operator/queued_job_result_is_empty`.
- **Cost.** None.
