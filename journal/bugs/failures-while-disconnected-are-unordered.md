# Failures during a disconnection were not ordered

- **Found** by the developer who fixed [a related bug](failure-during-failover-is-not-first.md). Members 2, 1 and 0 failed in that order
  during a failover, and the launcher returned the status of member 0.
- **Cause.** The launcher ordered failures by their arrival. A root repeats them in the order of the members, and nodes repeat theirs in any order.
- **Fix.** A repeated report has its age. The root records its term and the time of each job's first cause in the result, and the launcher takes the earliest.
  No two hosts' clocks are compared.
- **Test.** The reproducer `operator/failures_while_disconnected_are_unordered`.
- **Remains.** A paused root that is not replaced was [fixed later](failures-during-root-pause-are-unordered.md). The messages on stderr are in the order of arrival.
- **Cost.** 16 bytes per result, and 4 per repeated report.
