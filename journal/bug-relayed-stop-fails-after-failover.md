# A relayed stop fails after a root failover (open)

The independent tester of links found it. The root has failed over to a node that the command's host cannot reach. `stop` ends every daemon through a relay, then waits 30 s, exits with 125 and leaves a renamed tree file.

**Cause.** A relayed stop learns of the tree's end only from refused connections, and exempts only the nodes that were dead when it connected. The successor's host is alive and unreachable, so it never refuses.

**Fix.** None was attempted. The relay could tell the client that the tree is stopping before it exits.

**Test.** `relayed_stop_fails_after_failover.py`, an expected failure.
