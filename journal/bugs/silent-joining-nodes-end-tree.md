# Silent joining nodes were promoted

- **Found** by a tester. Four nodes that joined a tree of three fell silent while the join waited for a paused node. They became voters, and the tree
  ended.
- **Cause.** The promotion relied on evidence that only grows: that a node had once held the log.
- **Fix.** The root proposes a promotion only once every live joining node has answered a heartbeat that followed the request, and is no suspect. It
  sends that heartbeat at once.
- **Attempts.** Checking only for suspects would leave 0.4 s. A commit by the new voters too would block the declaration of their deaths, because only
  one proposal is open. Nodes that fail after the proposal count as voters, as documented.
- **Test.** The reproducer `scheduler/silent_joining_nodes_end_tree`.
- **Cost.** One more round trip per join.
