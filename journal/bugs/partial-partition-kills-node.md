# Blackholed paths killed nodes that a third node reached

The independent tester of request histories found it: two nodes died although another had just relayed for them.

**Cause.** The root changed its one helper every 0.8 s, whether or not it worked, and chose only among its children.

**Fix.** A helper that relays stays one. For a node whose kernel does not answer the root, four further helpers are tried every 0.4 s, spread over the whole tree. A first attempt also searched for paused nodes, and opened 267 links where `PausedLeafChangesNoView` allows 100.

A bounded fan-out cannot find a single path among 2,000 nodes within the timeout; the fault model states the share that it needs.

**Test.** The reproducer, and `NodeThatOnlyTheLastQuarterReachesSurvives`.

**Cost.** Up to 64 further connection attempts per 0.4 s while nodes are unreachable.
