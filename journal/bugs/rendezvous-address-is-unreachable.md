# MASTER_ADDR was an address that ranks could not reach

A tester found it. The host names resolved to a network with isolated ports.

**Cause.** The node took the first address of its ranking, although it had never connected to that host.

**Fix.** While it prepares a job with `--framework`, a node opens one link to rank 0's node, unless that has one address or a
verified one. Opening a channel of the mesh would not do: the other end may have dialed it.

**Test.** The reproducer `rendezvous_address_is_unreachable`.

**Cost.** One handshake per node, and 0.5 s where the first address fails. After 5 s the node uses its guess.
