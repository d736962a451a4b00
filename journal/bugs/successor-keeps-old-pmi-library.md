# A successor kept the old release's I_MPI_PMI_LIBRARY

A tester found it. It did so after an upgrade to a new prefix.

**Cause.** The launcher passed the enclosing launch's default on as the user's.

**Fix.** [variable-origins.md](../variable-origins.md).

**Test.** The reproducer `successor_keeps_old_pmi_library`.

**Cost.** A job that 0.4.0 has queued still has the old value.
