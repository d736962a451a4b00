# Two ranks share a GPU despite --gpus-per-task=1

An independent tester listed it as a lead, and a developer reproduced it. With `sbatch -N2 -n3 --gpus-per-task=1`, `CR_Core` and two threads
per core, two ranks ran on the node with one GPU and one on the node with two, with status 0. `srun` placed 1 + 2. With `CR_CPU`, or one thread per core, the counts agreed.

**Cause.** Slurm sets `SLURM_TASKS_PER_NODE` to `2,1` although it has allocated 1 + 2 GPUs, and `limit_slots_to_tasks` follows that variable.

**Fix.** With `SLURM_GPUS_PER_TASK`, the launcher reads each node's GPUs from `scontrol --details show job`, and uses the task counts
that they imply if the total is unchanged. The variable still applies if the query fails or takes 5 s, and in a heterogeneous job, which was not tried.

**Cost.** One request to `slurmctld` per command in such a job.

**Test.** `slurm_ranks_share_gpu`.
