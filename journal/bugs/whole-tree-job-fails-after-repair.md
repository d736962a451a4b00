# A job without `-n` was refused after a repair

- **Found** by a tester. Hosts with 4, 2 and 2 slots refused it in the order 2, 2, 4.
- **Cause.** Such a job counted as having a fixed shape.
- **Fix.** Its nodes may exchange their counts. It keeps their number, so a job with one rank per node never gets two on one.
- **Test.** The reproducer `scheduler/whole_tree_job_fails_after_repair`.
- **Cost.** None.
