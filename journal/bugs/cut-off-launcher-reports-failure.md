# A launcher that was cut off returned 125 for a job with status 124

- **Found** by a tester.
- **Cause.** It observes the same after a timely success and after the time limit, so it cannot return 124. It reported that as a failure of the launch.
- **Fix.** It returns 123, the status of an unknown outcome. It still searches for 30 s, since the tree may have a success to report.
- **Test.** The reproducer `results/partition_outlasts_time_limit`, which required 124 and now requires 123 beside the tree's 124.
