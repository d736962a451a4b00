# Renaming a tree's directory lost later results

- **Found** as a lead by an independent tester. After `stop`, `wait` gave 125 for a job whose status it had reported before.
- **Cause.** The root opened the event log by its path for each write, so later events stayed in memory.
- **First fix.** The root kept a descriptor of the log's directory, and used it while the path was missing. A root that was elected after the rename
  had no descriptor, and the fix's tester found that a new directory with the old name got the events.
- **Fix.** Every daemon of a resident tree opens the directory at its start, on the log's thread, and its root inherits that descriptor. If another
  directory has the name, the log moves there only if the tree file has left the open one or has been copied there.
- **Limit,** by reading: a daemon waits 0.2 s for the `open`, so that a hung file system fails no launch. If the rename precedes it, that node
  is like one without the shared file system.
- **Tests.** `renamed_directory_loses_results`, `failover_after_rename_loses_results`, `recreated_directory_splits_event_log`, `event_log_leaves_tree_file`.
- **Cost.** One idle thread and one descriptor per resident daemon. The descriptor keeps the log's file system busy on every node.
