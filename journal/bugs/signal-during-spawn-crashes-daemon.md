# Ending a job during a spawn crashed a resident daemon

A tester of faults found it, also in 2 of 148 random runs.

**Cause.** The release of a job's store destroys its `JobContext`, but the completions of lookups and watches lived until the job's removal.

**Fix.** Each completion of the context checks its weak handle, as those of fences and spawns did.

**Test.** The reproducer `signal_during_spawn_crashes_daemon`, and `job_context_test`.
