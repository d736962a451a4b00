# Queued members started after their launcher's interrupt

- **Found** by a developer who checked [the throttle's fix](throttle-delays-single-jobs.md) on a real tree.
- **How it showed.** 8 of 8,000 members ran when the launcher received SIGTERM. In 7 of 8 runs, 3 to 8 more were started and then aborted.
- **Cause.** The launcher aborted the members in the order of their random ids, so a running one freed its slots before the queued ones were aborted.
- **Fix.** It aborts them from the last to the first, which is the reverse of the queue's order.
- **Test.** The reproducer `operator/interrupt_starts_queued_members`. With the fix, no further member started in 16 runs.
- **Cost.** The running members' aborts follow those of all queued ones.
