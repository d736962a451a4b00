# A node with one path to a large tree is declared dead

**Found by** a review of the fault model, which stated it as a limit without a test. Of four nodes that each reached only one of 64, two died.

**Cause.** The root [tries four helpers per 0.4 s](partial-partition-kills-node.md), so about 40 before the timeout.

**Open.** No fix was tried. Asking every node would make a lost machine the target of thousands of connection attempts.

**Test.** The reproducer `history/single_relay_path_kills_node`.
