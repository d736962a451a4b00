# Deaths on heartbeats, and leases that only stop ranks

## Problem

When a quarter of 16,000 nodes froze, the root declared the deaths after 4.6 s, and the ranks knew them after 11 to 35 s. Eight views bypassed 1,620 healthy nodes, and 178,000
connections were opened. Separately, repeated pauses ended healthy nodes of a resident tree. A review proposed four steps, from reading the code.

## No dial to a slow peer

`check_for_stall` now skips a working link. A death also costs a daemon one encoding of the dead set, and one pass per inbox instead of one per range and inbox.

The runs below had `--local-nodes 1000 --ppn 4 --radix 4 mass-failure 25 1` on 4 CPUs, once each, while compilers ran at idle priority on the same CPUs.

| Build | Connections | Views with a bypass | Deaths known, s |
|---|---|---|---|
| Before | 22,937 | 4 | 9.62 |
| No dials, and the new lease | 12,428 | 2 | 9.66 |
| And deaths on heartbeats | 14,316 | 3 | 8.75 |

Only the connection count is a clear result. The time counts from a rank's return from the fence, and the freezes came up to about 2 s later on these CPUs.

## Deaths on heartbeats

The root attaches its unreceipted announcements, up to the last death or failed fence, to the heartbeats of the subtrees that may lack them. The position test of the control tree removes the duplicates.

| Choice | Options | Reason |
|---|---|---|
| What proves the delivery | An answer as the receipt; **an answer only ends the attachment** | The heartbeat's thread answers before the main thread has handled the batch. If a view then resent only later entries, they could overtake it |
| An entry that does not fit | Cut the batch there; **drop that entry's recipients from the later ones** | Another job's large specification would otherwise hold back every death |
| Receipts | For each urgent entry; **only when a batch is over half full, and after each view** | The first cost the root 96 frames instead of 80 in `RootSendsFewFramesAtTheLargestNodeCount` |
| Limit of a batch | 16 KiB; **1 KiB plus N / 2 bytes** | With 16 KiB, one rank's death [congested a slow uplink](bugs/death-on-slow-link-kills-healthy-nodes.md) |
| Size | Ranges of ranks, 24 KB for a random quarter of 16,000 nodes; **a set of nodes, 2 KB** | The root sends a heartbeat to up to 256 nodes |

**The urgent bypasses and the flattening remain,** although the review wanted them deleted. That is from reading the code, and their removal was not tried. A heartbeat only carries what the root has decided. In a resident tree that needs a commit
of the log, and a fence's error needs the notice that the fence is open. Both travel on the control tree, so each further failure of a head would cost 1.2 s without them, and the bound would grow.

## An expired lease only stops the ranks

| When a node ends | Result in the simulator |
|---|---|
| 8 s after it has received a heartbeat with a new commit | A frozen node reads old heartbeats when it resumes. Its ranks existed for over 4 s after the verdict (`failover-dead-node-returns`, seed 1), and by calculation for 11 s after a partition |
| The same, with each heartbeat dated by its round and by the answer that it shows | Heartbeats until the verdict still counted for a node that was frozen (`resident-random`, seed 7105469) |
| And at most 9.6 s after the last answered round | A node that returned to a deposed root saw an old commit as new (`failover-dead-node-returns`, seed 20) |
| And the commit dated by its own round | All cases passed. But without the booking of an overload as CPU wait, `overload+short-gaps` at 200 nodes lost a node with 4 of 24 seeds, against 1 before |
| And that booking restored | 2 of 60 seeds, against 4 of 60 before |
| And the watchdog told of each booking at once, not at the next timer, which a pause may precede | 0 of 120 seeds. But the simulator's check of 4 s after the verdict had to allow stopped ranks, and a tester showed that [a result preceded their end](bugs/result-precedes-end-of-stopped-rank.md) |
| **And 8 s instead of 9.6 s after the last answered round** | 0 of 60 seeds, with the simulator's original checks |

The exit still differs from the lease: it needs no commit of the heartbeat that shows the answer, and does not subtract the rounds for which that heartbeat was late.

## Not done

- The [relay search above 128 silent nodes](bugs/mass-failure-kills-relayed-node.md) and [a separate autogroup for the ranks](bugs/uncounted-ranks-starve-heartbeat.md) came later.
- [Later measurements](late-deaths-on-shared-cpus.md) have the effect at 16,000 nodes, whose aim of 6 s one of three runs met.
