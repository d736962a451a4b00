# `HWLOC_XMLFILE` bound ranks outside the affinity mask

The independent tester of launches found it: a rank ran on another job's CPU.

**Cause.** For a topology from a file, `hwloc_get_cpubind` returns all CPUs.

**Fix.** The mask comes from the kernel.

**Test.** The reproducer.

**Cost.** None.
