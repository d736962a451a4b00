# A host that froze during `start` took the hosts that it had started with it

A tester found it. `start` returned 0, and the frozen host's children were declared dead 10 s later.

**Cause.** The table travels along the spawn tree. Only trees with spares or members checked before the commit that every daemon
still answers. That suffices for a plain job, which fails anyway, but a resident tree goes on.

**Fix.** Every tree that outlives the loss of a node commits after a round of confirmations. `start` now fails, and names the host.

**Test.** The reproducer `start_loses_healthy_hosts`, and `Launch.ResidentTreeDoesNotCommitWithAFrozenDaemon`.

**Cost.** One round trip through the spawn tree per `start`. A host that freezes between its confirmation and the table, about that
round trip later, still costs its subtree.
