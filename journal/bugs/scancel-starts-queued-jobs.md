# A resident tree starts queued jobs after scancel

The independent tester of the operator's tools found it. A queued job truncated its earlier output, and ended without a result.

**Cause.** `schedule_termination` only sets an alarm, so the root admits jobs for 7 s more.

**Open.** There was no time for an attempt.

**Test.** `scancel_starts_queued_jobs`, an expected failure.

**Fixed later:** see [signal-state.md](../signal-state.md).
