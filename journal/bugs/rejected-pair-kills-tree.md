# Two nodes that rejected each other were declared dead

**Found by** the independent tester of recorded histories, in a resident tree of two nodes whose root paused for 0.6 s.

**Cause.** One refusal suffices if no node is left to confirm it. Nodes that had refused anybody counted as gone, although both answered the root.

**Fix.** Only nodes that refuse the root count as gone. That also applies to the rule of two machines.

**Test.** `ResidentMembershipTest.TwoNodesThatRejectEachOtherOutlastAPauseOfTheRoot`. Reproducer: `rejected_pair_kills_tree`. **Cost:** none.
