# `--mca rmaps seq` was ignored

The independent tester of launches found it: ranks ran on other hosts than under mpirun.

**Cause.** The parameter was in neither table.

**Fix.** `seq` acts as `--map-by seq`, and mappers without an equivalent are refused.

**Test.** The reproducer.

**Cost.** None.
