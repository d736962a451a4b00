# A node whose firewall rejects its own connects exits after a reset

The independent tester of the core found it.

**Cause.** The root and eight other nodes seemed to refuse it within milliseconds, which it took for a crashed root whose daemons had exited.

**Fix.** Without another node's confirmation it waits 0.4 s for a heartbeat. The only node of a tree still acts at once, since no third process reaches both ends.

**Test.** `outbound_firewall_kills_node`. **Cost.** The last daemons to notice a crash of the root exit 0.4 s later.
