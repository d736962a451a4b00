# Repeated pauses ended healthy nodes of a resident tree

- **Found** by a reviewer. 200 daemons each paused for 2.8 s and ran for 0.3 s.
- **Cause.** One timer served safety and cleanup. A lease needs two heartbeats and a quorum between two pauses, and its expiry ended the node.
- **Fix.** An expired lease only stops the ranks. The node ends on its verdict, or 8 s after the last round that was committed and that it has
  answered. The root's `unrenewed_nodes` is gone. [The design](../deaths-on-heartbeats.md) has the failed attempts.
- **Test.** The reproducer `deaths/repeated_pauses_kill_nodes`.
- **Cost.** In an overload, each heartbeat makes the node read its CPU wait time.
- **Still thin.** On a loaded machine the reproducer lost one node in 1 of 6 runs, and in 1 of 20 after [the next change of the exit](dead-node-outlives-verdict-at-replaced-root.md). In the traced run the node answered in its first gap, got no heartbeat through in its second,
  and ended 0.1 s before its third. By the times, the commit that it knew was 2 s old, and the overload, whose booking would have deferred its exit, was detected just after the first gap.
  The root probes a node directly only after 3.4 s of silence, just after the second.
- **The root now probes from 2.6 s,** if such nodes are at most 128. With gaps of 0.15 s on a loaded machine, 2 of 32 runs lost a node, against 11 of 32. In virtual time with gaps of 0.2 s, 11 of 150 seeds do, against 15;
  `NodeFindsAHeartbeatInAShortGap` has the other four. The 11 are untraced, and one is an expected failure.
