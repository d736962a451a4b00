# `-x 'SLURM_*'` gave every rank `SLURM_PROCID=0`

The independent tester of launches found it: all ranks had the batch task's values.

**Cause.** The wildcard's copies counted as explicit settings.

**Fix.** A wildcard skips the variables that describe the caller's task or rank.

**Test.** The reproducer.

**Cost.** None.
