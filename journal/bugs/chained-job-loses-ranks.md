# A chained Slurm job started 2 of its 8 ranks

The independent tester of launches found it: `sbatch` passes the calling job's `SLURM_NTASKS_PER_NODE` on.

**Cause.** That variable became `--ppn`, and `SLURM_NTASKS` was then dropped because it equalled the earlier slot count.

**Fix.** As srun does, banyan ignores the variable, with a warning, if the job's ranks do not fit it. A script that changes only this variable has exactly the same environment, so the row of `test_placement_in_a_slurm_job` that expected it to act now expects srun's result.

Not fixed: a job that a banyan rank submits inherits `BANYAN_RANK`, which turns Slurm's counts off.

**Test.** The reproducer.

**Cost.** A script that lowers only `SLURM_NTASKS_PER_NODE` must give `--ppn`.
