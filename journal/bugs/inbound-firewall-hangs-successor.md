# A successor root behind an inbound firewall hangs the tree

The independent tester of the core found it. A stateful firewall dropped node 0's new incoming connections, and the root crashed. The successor renewed all leases but never recovered, and `stop` could not reach it.

**Cause.** Elections and leases use only links that the root dials. Recovery and clients need incoming ones, which nothing checks.

**Failed attempt.** A successor's heartbeats asked nodes on other machines to ping it. After 20 rounds with a quorum and no ping it exited, and later searches skipped its machine. A second tester found three cases in which this ended jobs that had survived before:

- `inbound_check_ends_tree`: the other machines cannot dial. The only viable root exited although it had recovered.
- `port_allowlist_ends_tree`: no machine admits a new port. Each root exited in turn, until all machines were skipped.
- `inbound_firewall_kills_node`: the firewall is temporary. The next root could not reach the skipped machine and declared its node dead.

A missing ping shows neither whose firewall is at fault nor that another root would do better. The check was undone, and the three scripts remain as regression tests. A deadline for the recovery was rejected: overload would trigger it, and a root that recovers over old links still has no clients.

**Status.** Open. Since nodes can ask the root to dial their mesh links, the successor recovers and the ranks finish. But the launcher cannot reach it and exits with status 125 after 30 s. `inbound_firewall_hangs_successor` now checks that too, and is an expected failure.
