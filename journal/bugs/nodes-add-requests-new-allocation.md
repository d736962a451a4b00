# `nodes add` requested a new Slurm allocation

- **Found** by a tester. On a login node it submitted a new job.
- **Cause.** srun took its job from the command's environment.
- **Fix.** The tree's options have the job id. A command that runs outside that job gives srun this id, and none of its own `SLURM_*` variables but
  the configuration's.
- **Test.** The reproducer `scheduler/nodes_add_requests_new_allocation`.
- **Cost.** None.
