# A Slurm task that failed at once was reported as a timeout

The independent tester of launches found it: the cause was lost.

**Cause.** As in [bug-slurm-failure-names-healthy-hosts](slurm-failure-names-healthy-hosts.md).

**Fix.** The same.

**Test.** The reproducer.

**Cost.** None.
