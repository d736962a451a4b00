# A node that cannot open connections blocks the election

The independent tester of the core found it. A stateful firewall dropped node 0's new outgoing connections, the root crashed, and the tree ended after 8 s.

**Cause.** Node 0 answered pings, so all other nodes deferred to it. It gave up only a candidate that never reached its own daemon.

**Fix.** A pong says whether the lowest responsive node is on the sender's machine. A node on another machine that gets such pongs in ten rounds of one search skips that machine. The waiting node decides, because the candidate's host may be pinged only over old links or by nodes of its own machine.

**Test.** `outbound_firewall_blocks_election`. **Cost.** Such an election takes 2 to 2.5 s more. Any election that slow gets one more candidate.
