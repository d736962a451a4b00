# A killed root left the tasks of a stalled Slurm step

- **Found** from a tester's lead. Two `slurm-task` processes remained after 30 s.
- **Cause.** [The earlier fix](slurm-tasks-outlive-launch.md) covered only a root that exits by itself. At its death the kernel killed srun's whole group,
  with the child that cancels the step. The launcher also killed that child after 20 ms.
- **Failed attempt.** SIGTERM in place of SIGKILL: srun does not act on it while a `slurmd` hangs.
- **Fix.** Until the commit, the root's death kills only srun. Under Slurm, the launcher gives all orphans the 4 s that banyan's own have.
- **Test.** The reproducer `launch/slurm_tasks_outlive_killed_root`.
- **Remains.** If the launch host is lost, or `srun` is a wrapper without `exec`, such tasks exit after 60 s: `slurm_tasks_outlive_srun_wrapper`, expected to fail.
  A timeout below 30 s was not tried: it would also end the first tasks of a healthy step that takes that long to start.
- **Cost.** With such a wrapper or a silent `slurmctld`, a failed launch returns up to 4 s later.
