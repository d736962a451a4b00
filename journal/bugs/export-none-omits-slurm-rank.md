# `--export NONE` omitted `SLURM_PROCID`

- **Found** as a lead by an independent tester. It showed with `SLURM_JOB_ID` set and local nodes.
- **Cause.** Daemons recognized a Slurm job only by `SLURM_JOB_ID` in the job's environment.
- **Fix.** The job's description has the launcher's Slurm job id. `SLURM_JOB_ID` itself is still exported only on request.
- **Test.** `options/export_none_omits_slurm_rank.sh`.
- **Cost.** One more field in `JobSpec`.
