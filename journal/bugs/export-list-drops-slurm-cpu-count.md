# --export=LIST dropped SLURM_CPUS_PER_TASK

A tester found it. srun 22.05 passes it.

**Cause.** Without `ALL` the launcher kept only `PATH`.

**Fix.** It keeps `SLURM_*` too, as srun does.

**Test.** The reproducer `export_list_drops_slurm_cpu_count`.

**Cost.** None.
