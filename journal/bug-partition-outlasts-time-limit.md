# A partitioned launcher returned 125 long after its time limit

- **Found** by the independent tester of the operator's tools. With a limit of 2 s it returned after 32 s, and the tree had recorded 124.
- **Cause.** The relay sent heartbeats to the launcher during its whole search, and then failed the jobs with 125.
- **Fix.** After the limit, a relay that has searched for 1 s sends none. The launcher then applies its rule for a cold launch: 124 after 8 s of silence.
  Returning at the limit itself would turn a timely success into 124 during a pause or a failover, and would precede the ranks' `SIGKILL`.
- **Test.** `commands/partition_outlasts_time_limit` in the reproducers.
- **Cost.** If a job succeeds during a partition that lasts over 8 s past its limit, `run` returns 124 without the remaining output. It used to search for 30 s.
