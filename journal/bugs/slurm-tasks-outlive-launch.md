# A failed Slurm launch left tasks and a step

The independent tester of launches found it: they stayed until the allocation ended.

**Cause.** The root killed srun's whole process group, and with it the child of srun that cancels the step.

**Fix.** For a step that has not started on all hosts, only srun is killed.

**Test.** The reproducer.

**Cost.** None.
