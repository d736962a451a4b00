# A job that used every node got no retry

- **Found** by the independent tester of resident trees. It gave "too few nodes are left" with 3,072 free slots.
- **Cause.** The job's shape was fixed at its submission.
- **Fix.** If the user gave neither the nodes nor the ranks per node, the root spreads a job that no longer fits over the live nodes, with the
  launcher's functions.
- **Test.** The reproducer `tree/spread_job_refused_after_node_loss`.
- **Cost.** None.
