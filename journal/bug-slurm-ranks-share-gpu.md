# Two ranks share a GPU despite --gpus-per-task=1

An independent tester listed it as a lead, and a developer reproduced it. With `sbatch -N2 -n3 --gpus-per-task=1`, `CR_Core` and two threads
per core, two ranks ran on the node with one GPU and one on the node with two, with status 0. `srun` placed 1 + 2. With `CR_CPU`, or one thread per core, the counts agreed.

**Cause.** Slurm sets `SLURM_TASKS_PER_NODE` to `2,1` although it has allocated 1 + 2 GPUs, and `limit_slots_to_tasks` follows that variable.

**Open.** No fix was attempted.

**Test.** `slurm_ranks_share_gpu`.
