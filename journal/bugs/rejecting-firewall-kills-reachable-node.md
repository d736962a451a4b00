# A firewall that rejects some peers kills a node that others reach

A developer found it while checking [W14](../narrowed-promises.md). One of eight nodes rejected the root's host and four nodes, and was declared dead
although three reached it. It survives if the same packets are dropped. It also survived rejecting only the root's host and its parent.

**Cause.** Two refusals count as a crash, without a probe from the other nodes.

**Fix.** Before it declares a crash, the root asks up to 16 evenly spread nodes to probe. An answer overrides the refusals until the process that got it is refused
or dead, so a later pause is not fatal. The check only postpones a declaration by refusals. The timeout T, the leases and the bound do not depend on those.

**Limit.** By reading: a node that answers none of these probes within 0.2 s, for example because it is paused just then, still counts as crashed. Each new root checks again.

**Cost.** Up to 16 more connects per crash, and up to 0.4 s if a probing node is silent. With eight nodes, ranks learned of a crash after 0.03 to 0.05 s.

**Test.** `rejecting_firewall_kills_reachable_node` and `NodeThatAdmitsOnePeerIsDeadOnlyAfterItsCrash`. A first version also waited for nodes that had already been refused,
and took 0.23 s for a crash; `CrashCheckEndsWithTheLastRefusal` limits that time.
