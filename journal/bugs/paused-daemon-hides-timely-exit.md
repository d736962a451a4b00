# A paused daemon hid its ranks' timely exit

- **Found** by the developer of [an earlier fix](pause-turns-success-into-time-limit.md). A daemon paused across both its rank's exit with 0 and the
  time limit, and the job got 124.
- **Cause.** The daemon took the time at which it handled the exit for the time of the exit. `waitid` gives no time.
- **Fix.** The daemon [checks at the limit](descendant-turns-success-into-time-limit.md), or when it resumes, whether a rank is still running, and polls
  for exits first. Ranks that have exited with 0 before that have got no signal, so their work is complete.
- **Tests.** The reproducer `queue/paused_daemon_hides_timely_exit`, and `TimeLimitAfterAnUnhandledExitIsNoFailure` and
  `ExitAfterTheTimeLimitIsAFailureAlthoughTheRootIsPaused` of `JobProtocolTest`.
- **Cost.** A rank that exits with 0 after the limit, but within the same pause of its own daemon, now also counts as a success.
