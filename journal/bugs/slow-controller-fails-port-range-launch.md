# A delay of slurmctld failed healthy hosts of a launch with one port per host

A tester found it. After 3 s the silent step was halved, each host got two daemons, and the loser's bind error failed the slot
before the winner's callback arrived.

**Cause.** As in [port-range-defeats-spare-node.md](port-range-defeats-spare-node.md).

**Fix.** The tickets of a split step are marked as repeated, so its daemon waits for the port while the other calls back.

**Test.** The reproducer `slow_controller_fails_port_range_launch`.

**Cost.** The surplus daemon lives for up to 11 s.
