# A job that the end of its allocation interrupted had status 0

- **Found** by a tester. Its handler of `SIGTERM` exited with 0, and its dependent ran after the resume.
- **Cause.** While the root asked Slurm whether the allocation had ended, it held only starts.
- **Rejected.** To hold the result after the run's end. The run's record is erased by then, so a new root would start the job again.
- **Fix.** A detached run finishes only after Slurm's answer. The nodes repeat their votes to a new root.
- **Test.** The reproducer `queue_store/allocation_end_counts_as_success`.
- **Cost.** After a `SIGTERM` of a daemon, results wait for `scontrol`, at most 5 s per query. A job that completes in that time before the allocation's end counts as interrupted.
