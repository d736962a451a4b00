# `stop` during an outage left the tree running

- **Found** by the independent tester of resident trees. `stop` returned 0 and removed the tree file, and the daemons elected a new root.
- **Cause.** The stop was only in the root's memory.
- **Fix.** It is a record. Daemons stop only after its commit, and a new root that finds it completes the stop. A `start` that exits without a tree file takes the same path.
- **Test.** The reproducer `tree/stop_during_outage_leaves_tree`.
- **Cost.** `stop` waits for a quorum.
