# The user's `OMPI_MCA_ess_*` and `OMPI_MCA_orte_*` were dropped

The independent tester of launches found it: they were removed or replaced without a message.

**Cause.** They always counted as an enclosing job's.

**Fix.** They do so only if the launcher runs in a rank.

**Test.** The reproducer.

**Cost.** None.
