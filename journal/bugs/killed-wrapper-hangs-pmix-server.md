# A death with an open PMIx connection deadlocked banyan-pmix

The independent tester of the core found it, in half of the jobs with OpenPMIx 5.0.8 whose wrapper was killed.

**Cause.** We deregistered a dead rank's client while its program was still connected, and the library then used the freed
client (inferred from the stack).

**Fix.** No client is deregistered. Only the library's count of group members needed that, and it is
[no longer used](pmix-group-hangs-after-death.md).

**Test.** The reproducer `killed_wrapper_hangs_pmix_server`.

**Cost.** None.
