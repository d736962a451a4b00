# A job on a resident tree ignores the allocation's layout

The independent tester of the operator's tools found it. `SLURM_NTASKS=3` gave 3 ranks cold, and all slots with `--tree`. `--cpus-per-rank` and heterogeneous components differed too.

**Probable cause.** `run_on_resident_tree` applies neither the allocation nor its CPU counts.

**Fixed** by [the rule for its family](../other-launchers-settings.md).
