# Failures during a pause of the root were not ordered

- **Found** by the developer of [a related fix](failures-while-disconnected-are-unordered.md). Members 2, 0 and 1 failed in that order, and the status was member 0's.
- **Cause.** A report that had waited in a socket counted from when the root read it.
- **Fix.** If a node's first failure of a job is acknowledged after more than 25 ms, the node reports its age, and the root keeps the earlier time.
  The node's vote on the job's end waits for that report. No two hosts' clocks are compared. Failures less than 25 ms apart may still be exchanged.
- **Test.** The reproducer `queue/failures_during_root_pause_are_unordered`.
- **Cost.** One more round trip before the result of such a job.
