# Repeated pauses ended healthy nodes of a resident tree

- **Found** by a reviewer. 200 daemons each paused for 2.8 s and ran for 0.3 s.
- **Cause.** One timer served safety and cleanup. A lease needs two heartbeats and a quorum between two pauses, and its expiry ended the node.
- **Fix.** An expired lease only stops the ranks. The node ends on its verdict, or 8 s after the last round that was committed and that it has
  answered. The root's `unrenewed_nodes` is gone. [The design](../deaths-on-heartbeats.md) has the failed attempts.
- **Test.** The reproducer `deaths/repeated_pauses_kill_nodes`.
- **Cost.** In an overload, each heartbeat makes the node read its CPU wait time.
