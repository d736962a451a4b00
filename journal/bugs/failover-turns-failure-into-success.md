# A root crash turned a failure into a success

- **Found** by the independent tester of output. `wait` returned 0 for an exit status of 3, and some reports lacked their dead ranks.
- **Cause.** That of [the same bug in an outage](failed-job-reported-as-success.md). The record was also saved before its failed ranks were added, and only for the first cause.
- **Fix.** The same. Changed failed ranks are saved before each round of acknowledgements. The reproducer checks only the status, so that part has no test yet.
- **Test.** The reproducer `output/failover_turns_failure_into_success`.
- **Cost.** At most one update of a job's record per commit while its ranks fail.
