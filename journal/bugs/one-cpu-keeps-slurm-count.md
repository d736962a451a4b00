# `--cpus-per-rank 1` left `SLURM_CPUS_PER_TASK=2`

- **Found** as a lead by an independent tester. srun gives 1.
- **Cause.** Daemons cannot tell an explicit 1 from the default, so they set only larger counts.
- **Fix.** For an explicit 1, the launcher replaces the inherited value. `-x` still overrides it.
- **Test.** `options/one_cpu_keeps_slurm_count.sh`.
- **Cost.** None.

The first fix changed the variable for every program of the job; its tester found that (`one_cpu_changes_other_program`).
