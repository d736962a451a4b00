# A resumed job had the new job id and the old node list

- **Found** by a tester. Its nested launch tried hosts of the ended allocation.
- **Cause.** Nodes replace only their step's variables.
- **Fix.** `start --resume` replaces the variables that describe the allocation, for Slurm, PBS, LSF and Grid Engine.
- **Test.** The reproducer `queue_store/resumed_job_has_old_allocation`.
