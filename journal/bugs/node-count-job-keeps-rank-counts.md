# A job with `--nodes` waited or was refused although it fitted

- **Found** by the developer who fixed [the same for other jobs](mixed-slots-job-refused.md). 3 + 2 ranks waited with 2 + 4 slots free,
  and 3 + 3 were refused when a death left 4 + 2.
- **Cause.** `--nodes` fixed the rank counts as well as the number of nodes.
- **Fix.** Its nodes may exchange their counts. After a death the root spreads it over as many nodes as it had, those with the most slots.
- **Test.** The reproducer `operator/node_count_job_keeps_rank_counts`.
- **Not fixed** with `--ppn` (`tree/ppn_job_keeps_rank_counts`) or `block,Pack`. Programs may rely on the documented rule that the first nodes are full,
  so an exchange would be a wrong answer. Moving the nodes with their ranks was the earlier fix's failed attempt: rank 0 got `BANYAN_NODE_INDEX` 1.
- **Cost.** Which nodes of such a job have more ranks can depend on the tree's load.
