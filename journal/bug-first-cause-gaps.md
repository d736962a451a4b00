# Open: a delayed failure report does not replace every later cause

The independent tester of the queue's fixes found both, with a paused relay.

**Cause.** Only a rank's failure or the time limit is replaceable, and only under the root that recorded it.

**No attempt yet.** The time of a node's loss is known only within a round, and failure times of different roots have no common clock.

**Tests.** `later_node_loss_becomes_first_cause` and `failover_keeps_later_first_cause`, expected to fail.
