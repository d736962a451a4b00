# `-N`, `--ppn` and `--spare-nodes` discarded Slurm's task count

The independent tester of launches found it: `srun.banyan -N 3` started 6 ranks in a job of 5 tasks.

**Cause.** Any of those options ended the reading of all three count variables.

**Fix.** `SLURM_NTASKS` applies beside those options if it fits what they select, with a note on stderr.

The first attempt applied any count that fitted the allocation. The independent tester of this fix found three regressions: a count inherited from the
submitting job shrank `--ppn 4` to one rank, `--exclude` and `--cpus-per-rank` became usage errors, and a coupled job was compared with the wrong count.

**Test.** The reproducer, `inherited_task_count_overrides_ppn`, `task_count_refuses_smaller_shape`, `coupled_job_ignores_tasks_per_node`, and rows of `test_placement_in_a_slurm_job`.

**Cost.** None.
