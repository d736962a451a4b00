# Renaming a tree's directory lost later results

- **Found** as a lead by an independent tester. After `stop`, `wait` gave 125 for a job whose status it had reported before.
- **Cause.** The root opens the event log by its path for each write, so later events stayed in memory.
- **Fix.** It keeps a descriptor of the log's directory, and uses that while the original directory is missing.
- **Remaining,** by reading: a root that is elected after the rename has no such descriptor, and a new directory with the old name gets the events.
- **Test.** `queue/renamed_directory_loses_results.sh`.
- **Cost.** One more `open` per batch of events. The descriptor keeps the log's file system busy while the root runs.

The remainder is `failover_after_rename_loses_results`, expected to fail.
So is `recreated_directory_splits_event_log`, which the tester of this fix found; no attempt yet.
