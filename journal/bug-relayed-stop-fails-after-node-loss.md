# Open: a relayed `stop` returns 125 if a dead node is silent

The independent tester of the queue and relay fixes found it. The tree does end.

**Cause.** The relay exits before the root's confirmation, so the command needs a refusal from every node, also from one that is known to be dead.

**No attempt yet.** The last description's dead nodes could count as refusals.

**Test.** `relayed_stop_fails_after_node_loss`, expected to fail.
