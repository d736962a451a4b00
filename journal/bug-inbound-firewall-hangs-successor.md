# A successor root behind an inbound firewall hangs the tree

The independent tester of the core found it. A stateful firewall dropped node 0's new incoming connections, and the root crashed. The successor renewed all leases but never recovered, and `stop` could not reach it.

**Cause.** Elections and leases use only links that the root dials. Recovery and clients need incoming ones, which nothing checked.

**Fix.** A successor's heartbeats ask nodes on other machines to ping it. After 20 rounds with a quorum and no ping it exits, and the next search skips its machine. A deadline for the recovery was rejected: overload would trigger it, and a root that recovers over old links still has no clients.

**Test.** `inbound_firewall_hangs_successor`. **Cost.** One more connection per failover, and two heartbeat fields. The next root declares that machine's nodes dead if it cannot reach them. A machine with more than half of the live nodes is not checked, since no other root could be elected.
