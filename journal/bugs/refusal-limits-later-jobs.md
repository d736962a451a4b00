# One refusal limited a node to a few jobs

- **Found** by the independent tester of resident trees. An idle node ran 3 of 40 small jobs.
- **Cause.** The root remembered a refusal as a number of jobs, although it depends on their ranks.
- **Fix.** The node reports the load, in jobs plus ranks, that it has refused, and the root stays below that.
- **Test.** The reproducer `tree/refusal_limits_later_jobs`.
- **Cost.** None.
