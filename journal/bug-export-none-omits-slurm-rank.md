# Open: `--export NONE` omits `SLURM_PROCID`

- **Found** as a lead by an independent tester. It showed with `SLURM_JOB_ID` set and local nodes.
- **Cause.** Daemons recognize a Slurm job by `SLURM_JOB_ID` in the job's environment.
- **Open.** No code was tried. It needs a field in the job description, or an exception to "only `PATH` and the listed variables".
- **Test.** `options/export_none_omits_slurm_rank.sh`, an expected failure.
