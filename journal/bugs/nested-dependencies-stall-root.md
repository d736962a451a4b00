# A nested ensemble with many dependencies stalled the root

- **Found** by a tester, in the fix of [a deadlock](nested-job-with-dependency-deadlocks.md). Work that took 4 s was a fifth done after 60 s.
- **Cause.** Each admission tried to place every dependency once per nested member.
- **Fix.** It visits the dependencies once per submission, and stops at the first member of each that does not fit.
- **Test.** The reproducer `scheduler/nested_dependencies_stall_root`.
- **Cost.** One sort of the dependencies per admission remains.
