# Closing the terminal killed the ranks without their grace period

The independent tester of the clients saw it once: the ranks' handlers left empty or missing checkpoints.

**Cause.** The shell and the kernel each send `SIGHUP`, and the launcher took the second for a request to kill.

**Fix.** The launcher handles only the first `SIGHUP`. Any other termination signal still kills.

**Test.** `closed_terminal_skips_grace_period`, which failed without the fix.

**Cost.** Two `SIGHUP`s no longer force a job's end.

**Remains.** On a real terminal the running job now saves its checkpoints, but a suspended one does not. The probable cause is that bash also sends it `SIGTERM`
(`closed_terminal_kills_suspended_job`, an expected failure).
