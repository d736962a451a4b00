# A partitioned launcher returns 125 long after its time limit (open)

- **Found** by the independent tester of the operator's tools. With a limit of 2 s it returned after 32 s, and the tree had recorded 124.
- **Cause.** The relay sends heartbeats to the launcher during its whole search of 30 s, and then fails the jobs with 125.
- **Failed attempt.** After the limit, a relay that had searched for 1 s sent none, so the launcher returned 124 after 8 s of silence, as in a cold launch.
  That [turned a timely success into 124](partition-turns-success-into-time-limit.md). A wrong answer is worse than a late one, so it was reverted.
- **Why no timeout gives both.** A launcher that is cut off receives nothing, whether its job has succeeded in time or has been killed at the limit.
  Any early 124 is therefore wrong for some job. An early 125 discards the status and output that it would get if the partition ended within the search.
- **Test.** `commands/partition_outlasts_time_limit` in the reproducers, which is expected to fail.
