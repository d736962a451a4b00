# A Slurm job that a rank submitted ignored its `--ntasks`

- **Found** by the developer who fixed [a chained job](chained-job-loses-ranks.md). `--nodes=2 --ntasks=3 --ntasks-per-node=2` started 4 ranks.
  Its `--distribution=cyclic` was ignored too.
- **Cause.** `sbatch` passes on `BANYAN_RANK` and `SLURM_STEP_NUM_TASKS`, so the launcher took the new job's variables for those of a rank.
- **Fix.** Ranks get `BANYAN_SLURM_JOB_ID`, and another `SLURM_JOB_ID` means another job. If that job has no `--ntasks`, it inherits the rank's
  `SLURM_NTASKS`. So a value that equals `BANYAN_SIZE` applies only if the job's own options can have given it.
- **Test.** The reproducer `launch/job_submitted_by_rank_ignores_ntasks`, and rows of `test_placement_in_a_slurm_job`.
- **Cost.** One more variable for ranks in a Slurm job.
