# A node with one path to a large tree is declared dead

**Found by** a review of the fault model, which stated it as a limit without a test. Of four nodes that each reached only one of 64, two died.

**Cause.** The root [tries four helpers per 0.4 s](partial-partition-kills-node.md), so about 40 before the timeout.

**Fix.** The root asks 16 helpers per round, and none twice before it has asked all.

**Limit.** That makes about 256 before the timeout. Asking all of a larger tree would meet a node with thousands of handshakes when its outage ends.

**Test.** `single_relay_path_kills_node` and `NodeThatOneOfManyReachesSurvives`.
