# A node that reaches only the root learns of a death after 15 s or more

The independent tester of the core found it at 40 nodes: 24 s in a cold launch, and 14.8 s in a resident tree.

**Cause.** The root's probes keep the node alive, so it keeps its parent. Their search for a relay took the root as one of N + 1 candidates.

**Fix.** After five silent rounds a control session also tries the root, which has not declared the peer dead and so probably reaches it. A bulk session
does so after seven. A node that has received a frame through the root in the last 30 s tries it at once, so the wait does not repeat at each hop.

**Rejected.** Trying the root first would make every node dial it during an outage.

**Tests.** `root_only_path_delays_death`, and `FindsTheRootAsTheOnlyRelayOfALargeTree` at 2,000 nodes.

**Cost.** The root carries such a node's traffic. The search takes up to 6 s, so by calculation a silent node's death can still arrive after 10 s there.
