# Each new root extended the job of an unreachable launcher

- **Found** by a tester. Its ranks outlived `run` by a few seconds.
- **Cause.** Every root added 5 s to what was left, and the first one counted 15 s from the link's close, which dropped packets delay.
- **Fix.** All successors have one deadline, 28 s after the launcher's last frame, and the first root subtracts the silence before the close. If there is no
  root at the deadline, the ranks can still outlive `run`, which therefore returns 123 and not 125.
- **Test.** The reproducer `failover/repeated_failover_extends_abandoned_job`.
- **Cost.** A launcher that returns after 28 s, during repeated failovers, loses its job.
