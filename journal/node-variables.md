# Node variables and the daemons' Slurm step

Ranks had the launcher's environment on every node. With another job on GPU 0 of the batch host, a rank on the second
node had `CUDA_VISIBLE_DEVICES=1` while the job owned GPU 0 there. Every rank had `SLURM_PROCID=0`.

## Which variables are the node's

| Option | Result |
|---|---|
| Start from the daemon's environment | Not built. A resident tree's jobs would get the variables of the shell that started it, and an `unset` would be lost. |
| A list of names | Misses what a site's task prolog exports. Used for ssh and agents, where a login shell's variables cannot be told from a node's. |
| The difference between srun's environment and its task's | Chosen for Slurm. It covers prologs and removals without a list. |

The difference alone is wrong on the batch host, where the step sets the values that were already there: a job
submitted to a resident tree from outside would get none. So `SLURM*`, and the GPU lists of a step with GPUs, always count.
A list remains for what describes the daemons' step and not the ranks, such as `SLURM_NTASKS` and `SLURM_CPU_BIND`.

## GPUs of the step

GPUs that one task per node saw on two nodes with four each, under Slurm 22.05:

| Allocation | srun's GPU variables removed | and `SLURM_GPUS_PER_SOCKET=1` |
|---|---|---|
| `--ntasks-per-node=4 --gpus-per-task=1` | 1 + 1 | 4 + 4 |
| `--gpus=5` | the step is refused | 4 + 1 |
| `-n 8 --ntasks-per-gpu=2` | none | 3 + 1 |

The first guess, that removing the variables suffices, was wrong: slurmctld copies the job's request into a step that has
none (`_copy_job_tres_to_step`). A per-socket request prevents the copy, and `_step_get_gres_needed` answers it with all
of the node's GPUs, also in the source of 27.05. `--external-launcher` is the documented way from 23.11 on, and includes other
generic resources, but `_build_ext_launcher_step` drops `SSF_NO_KILL`, so one failed node would end the step. It is therefore
set only for these allocations, and not for trees that must survive a node. Only 22.05 was run.

## MPI libraries that read Slurm's variables

Intel MPI takes its node map from `SLURM_NODELIST`, `SLURM_NNODES`, `SLURM_TASKS_PER_NODE` and `SLURM_DISTRIBUTION` in
preference to `PMI_process_mapping`. With `--map-by node` in a Slurm job its shared-memory communicators had ranks of
different nodes, and with `SLURM_DISTRIBUTION=arbitrary` all six ranks of three nodes. `SLURM_MPI_TYPE`, `I_MPI_PMI` and
`I_MPI_HYDRA_UUID` changed nothing; removing any of the first three variables did. Scripts use `SLURM_TASKS_PER_NODE` least, so ranks get
it only when it is true. Intel's library does not apply `I_MPI_PIN_DOMAIN` by itself, so the launcher does.
