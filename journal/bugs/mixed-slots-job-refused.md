# A job waited or was refused although its shape fitted

- **Found** by the independent tester of resident trees. With slots 2 and 4, a job of 4 + 2 ranks got 125. The tester of the operator's commands saw
  it wait on equal nodes.
- **Cause.** `allocate_slots` tried only to keep the order of the nodes' rank counts.
- **Fix.** If that fails, it assigns the largest counts first, which finds any possible assignment, and numbers the ranks again. A job whose user has
  fixed the nodes or the ranks per node keeps its order. A first attempt moved the nodes with their ranks, for any job; an ensemble test showed that
  rank 0 then had `BANYAN_NODE_INDEX` 1, depending on the load.
- **Test.** The reproducers `tree/mixed_slots_job_refused` and `operator/job_waits_despite_free_slots`.
- **Cost.** None.
