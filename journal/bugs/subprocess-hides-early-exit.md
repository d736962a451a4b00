# A rank's subprocess finalized the rank

A tester of the connectors found it. The rank's later exit without `MPI_Finalize` hung the job.

**Cause.** A rank had one PMIx session, which any program's finalization closed.

**Fix.** A descendant of the rank's running program is part of it, and changes no state.

Counting all sessions was rejected: a background tool that never finalizes, or a first program that no rank has finalized, would fail a job that works today.

**Test.** The reproducer `subprocess_hides_early_exit`.
