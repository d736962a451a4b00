# A new root kept jobs that no longer fitted

- **Found** by the independent tester of the operator's commands. Such a job stayed queued behind 16,000 others.
- **Cause.** Only a death after the recovery made the root check all waiting jobs.
- **Fix.** It also checks them when it starts to admit jobs.
- **Test.** The reproducer `operator/failover_skips_oversized_jobs`.
- **Cost.** None.
