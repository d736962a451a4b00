# The GPU list of a site's task prolog reached other hosts

A reader of the code found it. Without GRES, the batch host's list replaced that of each node's prolog.

**Cause.** A list that differs from the scheduler's assignment counts as the user's, and there was no assignment.

**Fix.** If Slurm has assigned no GPUs and `slurm.conf` has a `TaskProlog`, the node's changes apply to the list, as under srun.

**Test.** The reproducer `site_prolog_gpu_list_reaches_other_hosts`.

**Cost.** On such a site, a user's list needs `--genv` to override the prolog's or to survive Slurm's removal.
