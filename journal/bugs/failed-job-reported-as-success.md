# A failed job was reported as a success

- **Found** by the independent tester of resident trees. A rank on the root's host exited with 3 during a 2.5 s outage, and `wait` returned 0.
- **Cause.** The root acknowledged `RanksFailed` before the job's record was committed. The node then voted `JobDrained`, and the next root got that vote before the repeated failure.
- **Fix.** `Reporter` acknowledges events only after the commit, with the sequences that it read before the wait.
- **Test.** The reproducer `tree/failed_job_reported_as_success`.
- **Cost.** A job with a failure, warning or trace span ends up to two commits later (not measured).
