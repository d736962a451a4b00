# A heterogeneous job's `--ntasks` and `--distribution` were ignored

The independent tester of launches found it: the sizes and nodes differed from srun's.

**Cause.** The variables with the suffix `_HET_GROUP_N` were not read.

**Fix.** Each program gets its component's task count and distribution.

**Test.** The reproducer.

**Cost.** None.
