# A firewall that rejects some peers kills a node that others reach

A developer found it while checking [W14](narrowed-promises.md). One of eight nodes rejected the root's host and four nodes, and was declared dead
although three reached it. It survives if the same packets are dropped. It also survived rejecting only the root's host and its parent.

**Cause.** Two refusals count as a crash, without a probe from the other nodes. Waiting for those would delay the report of every real crash.

**Open.** No fix was attempted.

**Test.** `rejecting_firewall_kills_reachable_node`.
