# `run --detach` returned the status of a rank that failed at once

- **Found** from a tester's lead. The command gave 3 or 0 for the same job, depending on how fast its other ranks started.
- **Cause.** The failure ended the job before the `JobStarted` vote, so the result looked like that of a failed launch.
- **Fix.** A job whose first cause is a rank's own failure counts as started.
- **Test.** The reproducer `tree/detach_returns_rank_status`.
- **Cost.** None known.
