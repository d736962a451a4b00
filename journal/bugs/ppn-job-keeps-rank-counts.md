# A job with `--ppn` keeps the order of its rank counts

- **Found** by the developer of [a related fix](node-count-job-keeps-rank-counts.md). `--ppn 4 -n 6` is refused on hosts with 2 and 4 slots.
- **No fix keeps both released rules.** Only two placements fit. With ranks 0 and 1 on the first host, "each node is filled before the next" is broken, and a
  program that computes its node as rank / 4 is silently wrong. With ranks 0 to 3 on the second host, "consecutive blocks, in host order" is broken; an
  [earlier attempt](mixed-slots-job-refused.md) did that, and rank 0 had node index 1. No further code was tried.
- **Test.** The reproducer `tree/ppn_job_keeps_rank_counts`.
