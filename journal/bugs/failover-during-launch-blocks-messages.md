# A failover during a launch blocked large messages

- **Found** by a tester. In 4 of 7 failovers a receive of 1 MiB blocked for ever.
- **Cause.** The successor computed `shared_rank_count` again, in the order of job ids, and gave it to the nodes that lacked the specification. The
  nodes then disagreed on the fragment size.
- **Fix.** A restored job keeps the recorded value.
- **Test.** The reproducer `scheduler/failover_during_launch_blocks_messages`, and `RootCountsTheRanksOfJobsThatShareANode`.
- **Cost.** None.
