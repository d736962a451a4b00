# A relayed `stop` returned 125 if a dead node was silent

The independent tester of the queue and relay fixes found it. The tree did end.

**Cause.** The relay exits before the root's confirmation, so the command needed a refusal from every node, also from one that was known to be dead.

**Fix.** The dead nodes in the root's last description count as refusals. A silent node that the description does not list as dead still makes the command wait, because it may be alive.

**Test.** `relayed_stop_fails_after_node_loss`.

**Cost.** None.
