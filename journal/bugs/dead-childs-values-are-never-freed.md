# The values of dead children ended their parent

A reviewer found it. The 16th crashed child with 256 KiB exceeded a limit of 4 MiB.

**Cause.** Only a disconnection released values.

**Fix.** Those of a connection whose other job has ended are evicted when a later call needs the space ([design](../values-across-jobs.md)).

**Test.** The reproducer `dead_childs_values_are_never_freed`, and `EvictableValuesStayUntilTheirSpaceIsNeeded`.

**Cost.** A get of an evicted value returns `PMIX_ERR_NOT_FOUND`. Before, the job would have ended.
