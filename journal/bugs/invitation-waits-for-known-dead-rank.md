# An invitation waited for a rank that had ended

A tester of the connectors found it. The death had gone to the program's own handler, or the rank had exited.

**Cause.** The invitation relied on death events, which a program gets once, and ignored `PMIX_TIMEOUT`.

**Fix.** The daemon sends the job's ended ranks, apart from events, and runs the timer.

**Test.** The reproducer `invitation_waits_for_known_dead_rank`.

**Cost.** The first invitation makes the root announce the job's exits to its nodes, at most every 100 ms.
