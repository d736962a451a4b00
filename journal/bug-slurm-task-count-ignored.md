# `-N`, `--ppn` and `--spare-nodes` discarded Slurm's task count

The independent tester of launches found it: `srun.banyan -N 3` started 6 ranks in a job of 5 tasks.

**Cause.** Any of those options ended the reading of all three count variables.

**Fix.** `SLURM_NTASKS` applies unless the options leave too few slots for it. One row of `test_placement_in_a_slurm_job` asserted the bug, and now expects srun's result.

**Test.** The reproducer, and five rows of that test.

**Cost.** None.
