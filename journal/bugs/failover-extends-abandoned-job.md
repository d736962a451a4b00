# A failover restarted the timeout of an unreachable launcher

- **Found** by the independent tester of the operator's tools. The root crashed 21 s into a partition. `run` returned 125 after 32 s, and its rank ran for 36 s.
- **Cause.** Only the root's memory held a launcher's absence, so each new root gave it 15 s.
- **Failed attempt.** Counting from the close of the link: with dropped packets that came after about 14 s, not 8 s, and 5 of 10 runs still failed.
- **Fix.** A silence of over 3 s gets a replicated record, which the launcher's return erases. A new root takes the remaining time from the record's age,
  and adds 5 s, because the launcher may have become reachable while there was no root.
- **Test.** `commands/failover_extends_abandoned_job` in the reproducers.
- **Cost.** Two record updates per such absence. A launcher that was already silent for over 13 s has 5 to 15 s to find the new root, not 15 s.
- **Limit.** A further root that is lost within its 5 s extends the job again. A root cannot skip that wait: until it ends, a launcher that is
  unreachable and one that is about to connect look the same, and the latter's job is healthy. This stays open: `commands/repeated_failover_extends_abandoned_job`.
  Where the link closes late, the first root also kills the job only after 30 s, so by the code one failover in the last 4 s has the same effect.
