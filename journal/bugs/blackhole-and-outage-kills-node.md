# One blackholed path made an outage of 2.7 s fatal

The independent tester of request histories found it: the node was declared dead.

**Cause.** The root left its working helper every 0.8 s.

**Fix.** That of [bug-partial-partition-kills-node](partial-partition-kills-node.md).

**Test.** The reproducer. It depends on timing.

**Cost.** None.
