# The first root's exit cancelled a resident tree's Slurm step

**Found by** the independent tester of resident trees. After a 1.1 s pause or a crash of the root, Slurm killed every daemon in 15 of 358 trees.

**Cause.** srun is a child of the first root, and got SIGKILL when that exited. srun forks a shepherd process, which cancels the step when
srun's pipe closes (`_shepherd_spawn` in Slurm's source). The tree survived only if the signal to srun's process group killed the shepherd first.

**Fix.** A resident tree's srun has no parent-death signal, and the signal to its group is disarmed before the root sends the commit. srun then
runs until its tasks exit. Before the commit, and in a cold launch, the root's death still ends it. ssh and the agent do not have the bug: their daemons detach.

**Test.** `test_step_of_a_resident_tree_outlives_its_first_root` requires that srun outlives the root, also after it has reported a lost task to its closed
stderr, and that it exits after `stop`. Reproducer: `slurm_root_loss_ends_tree`.

**Cost.** srun exits just after `banyan stop` and no longer with the root. If a host of the step is down, it stays until Slurm gives up on that host.
