# Repeated pauses ended healthy nodes of a resident tree

- **Found** by a reviewer. 200 daemons each paused for 2.8 s and ran for 0.3 s.
- **Cause.** One timer served safety and cleanup. A lease needs two heartbeats and a quorum between two pauses, and its expiry ended the node.
- **Fix.** An expired lease only stops the ranks. The node ends on its verdict, 8 s after the last committed round, or 9.6 s after its last answered
  one. The root's `unrenewed_nodes` is gone. [The design](../deaths-on-heartbeats.md) has the failed attempts.
- **Test.** The reproducer `deaths/repeated_pauses_kill_nodes`.
- **Cost.** The stopped ranks of a dead node that cannot be told may exist for up to 5.4 s after its verdict, instead of 4 s. They hold their memory
  and locks meanwhile.
