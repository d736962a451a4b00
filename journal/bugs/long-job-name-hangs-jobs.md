# A long job name made `jobs` hang

- **Found** by the independent tester of resident trees. It never returned after an ensemble with a name of 70,000 characters.
- **Cause.** The list was split by count, so one part exceeded the frame limit.
- **Fix.** The job list and the event log are split by size.
- **Test.** The reproducer `tree/long_job_name_hangs_jobs`.
- **Cost.** None.
