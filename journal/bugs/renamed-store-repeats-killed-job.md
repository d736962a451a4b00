# The resume of a renamed store ran a killed job

- **Found** by a tester. The results were only in the event log.
- **Cause.** The store lacked them after a failover, and the log kept its name.
- **Fix.** `banyan-store` writes the store after such a failover, and `start` copies the log beside the renamed store.
- **Test.** The reproducer `queue_store/renamed_store_repeats_killed_job`.
