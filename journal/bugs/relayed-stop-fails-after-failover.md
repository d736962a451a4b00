# A relayed stop failed after a root failover

The independent tester of links found it. The root had failed over to a node that the command's host could not reach. `stop` ended every daemon through a relay, then waited 30 s, exited with 125 and left a renamed tree file.

**Cause.** The relay exits before the root's confirmation, so the command learned of the tree's end only from refused connections. The successor's host is unreachable, so it never refuses.

**Fix.** A relay that receives the order to stop tells its clients. Such a client waits until every node refuses it, or for 10 s, by when the leases of the others have expired.

**Test.** `relayed_stop_fails_after_failover`. **Cost.** That `stop` takes 10 s more than a direct one.
