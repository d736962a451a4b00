# Ranks share a GPU in the last task of a Slurm job array

The independent tester of the connectors' fixes found it.

**Probable cause.** That task's job id is the array's, so `scontrol` lists all tasks, and their totals disagree with the allocation.

**Fixed** by [the rule for its family](../other-launchers-settings.md).

**Test.** `slurm_array_ranks_share_gpu`.
