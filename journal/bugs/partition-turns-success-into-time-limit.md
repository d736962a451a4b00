# A partition turned a timely success into status 124

- **Found** by the independent tester of the fixes. With `--time-limit 5s`, a job finished in time during a partition of 14 s.
  `run` returned 124 without its output; before, it had returned 0 with the output. No release had this bug.
- **Cause.** The attempt to fix [the late return of a partitioned launcher](partition-outlasts-time-limit.md) ended the search for the root about 8 s after the limit.
- **Fix.** That attempt is reverted.
- **Test.** `commands/partition_turns_success_into_time_limit` in the reproducers.
- **Cost.** The late return is open again.
