# Keepalives on leftover links made a pause's traffic grow with the tree

- **Found** when `test_traffic_per_node_is_fixed_while_the_root_pauses[cold]` failed once, with 45.2 packets per node against a limit of 45.0.
- **Cause.** Both ends of every heartbeat link sent a keepalive per idle second. The larger tree apparently still had the links of its first probes, which made up to 6.7 packets per node and second instead of 4.
  By their phase, the smaller tree's keepalives missed the third second in 4 of 12 runs, which lowered the limit.
- **Fix.** Only a child of the root [uses a keepalive](../firewall-evidence.md), so only it sends one. A pause now costs at most 1.0 packets per node and second on 16 nodes, and 0.13 on 128. The sum was 22.3 against a limit of 36.1.
- **Tests.** That test, and `IdleLinkStallsOnlyWithKeepalive`.
- **Cost.** None measured.
