# Steps ignored Slurm's GPUs and CPUs per task

A tester found it. With `sbatch --gpus-per-task=1`, all ranks of a step saw all GPUs. `-c`, `-m` and `SLURM_CPU_BIND` had no
effect either.

**Cause.** The daemon removes those variables from the script, and a launcher in a rank skipped all of Slurm's requests along with
its counts.

**Fix.** A launcher that queues its job reads its settings from the restored environment, and applies the requests per task. LSF's
affinity comes from the member, because its file need not exist on the script's host.

**Test.** The reproducer `steps_ignore_slurm_task_requests`.

**Cost.** None. A step does not call `scontrol`.
