# `stop` with a large queue left the tree running

- **Found** by the independent tester of resident trees. With 16,000 queued jobs, 129 processes remained.
- **Cause.** That of [the same bug in an outage](stop-during-outage-leaves-tree.md). By inference, `StopTree` also queued behind 16,000 updates for longer than the root waits.
- **Fix.** The same, and the root ends 128 jobs per commit, the running ones first.
- **Test.** The reproducer `tree/stop_with_full_queue_leaves_tree`.
- **Cost.** 128 commits for a full queue.
