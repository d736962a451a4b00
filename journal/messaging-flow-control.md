# Flow control for messages

## Problem

128,000 ranks may send to one rank that receives in rank order, or sleeps. No daemon may grow by
more than 64 MiB, nothing may deadlock, and a small message should not wait for a credit round trip.

## Design

These alternatives were rejected by arithmetic and not built.

| Alternative | Why not |
|---|---|
| Sequence numbers and credit for each pair of ranks | All ranks sending to the 64 ranks of one node create 8 million states there. |
| Whole messages in the daemon | 64 local ranks x 16 MiB is 1 GiB. |
| Send without credit, drop on overflow, resend | Overload would multiply the traffic at the top of the tree. |
| Grants in advance | Idle senders strand the pool, and revoking needs another protocol. |

Sequence numbers belong to a pair of nodes, so only that layer knows of relay deaths, and grants,
acknowledgements and ends of streams need no recovery of their own. Credit belongs to a source node
and a destination rank, and is granted on demand. A small eager allowance avoids the round trip.
After a relay's death the source resends everything unacknowledged without first asking what
arrived: the windows bound the waste, and it saves a round trip.

Heap of one daemon in `message_flow_control_test` (messaging state only, no socket queues):

| Case | Heap |
|---|---|
| 127,936 ranks send 1,000 B each to 64 sleeping ranks of one node | 22.3 MB there, 0.4 MB at the root |
| 64 ranks send 16 MiB each to 64 sleeping ranks | 8.5 MB at the source, 9.2 MB at the destination |
| 99 MB wait behind a silent relay | 0.9 MB at the root |

## Receiving in rank order

Once the receiver's backlog is full of later ranks, each message that it needs costs a pull, which
is a round trip. Simulated time for 128,000 x 2,048 B, with 0.05 to 2 ms a hop:

| Variant | Time |
|---|---|
| Round-robin grants; delivery resumes just below the backlog limit | 451 s |
| A pull also moves the grant cursor to the pulled node | 17 s |
| The same, but delivery resumes at half the limit, as libbanyan does | 44 s |
| The same, and a pull reads ahead one window from its source and the next ranks of that node | 33 s |

The last variant is the current one. The cursor does not help when each source has many messages:
with real processes, 255 ranks x 128 x 4 KiB took 8.2 s once and over 20 s three times without
read-ahead, and 3.8, 4.4 and 3.8 s with it. The machine was heavily overloaded and the runs did not
alternate, so that shows a direction only. Resuming earlier together with read-ahead is untried.

## A wrong test

The random test first demanded that every send complete. Seed 128 failed, and its wait graph showed a
deadlock of the generated program: two receivers with full backlogs each waited for a message that a
sender, blocked on the other receiver, had not written. No bounded buffer can complete that. With the
same workload and seeds, the test now checks that every remaining wait is of that kind, then removes
the backlog limit and demands completion. 6,000 seeds passed, before read-ahead was added.

Of four planted bugs the tests caught three: no pull, no PullReady, and accepting a sequence gap.
Leaking a dead node's grants went unnoticed and now has its own test.

## The budgets summed to more than 64 MiB

An independent check grew a daemon by 70 MiB on 24 nodes x 4 ranks, with all-to-all floods to sleeping
receivers in phases of different message sizes. The documented budgets summed to 87 to 95 MiB. Two
assumptions were wrong: that no load fills them together, and that payload slots hold data in place of
the heap. Slots and rings stay resident, so a later phase of small messages adds its heap to them. The
existing test of that sequence had 8 nodes, too few to fill the eager budget.

`message_budgets_test` now computes the sum over all shapes, with each rank's windows exceeded by a
fragment: 32.6 MiB for the ranks and 22.5 MiB for the nodes. It leaves out connection buffers, the
allocator's overhead, copies of a node's own small packets on direct links, a pull's read-ahead, and
192 KiB per rank that its socket holds. The phased system test covers the real process: 71 to 73 MiB
before, 48 to 50 MiB after, three alternating runs each.

Each budget was first reduced alone. Medians of three alternating runs of `banyan-traffic` in MB/s, on 32
shared cores at a load average of 22 to 134. Differences below about 20% are within the spread.

| Budget, MiB | Tried | Result | Chosen |
|---|---|---|---|
| Sends, 16; slots and rings follow it | 12, 10, 8 | bulk to a neighbour, 4 x 4: 1,407 at 16; 1,408, 1,571, 1,109 | 10 |
| Pushed, 8 | 4, together with sends at 12 | no loss at 24 x 4 | 4 |
| Granted, 8 | 4 | 16 KiB flood, 24 x 4: 3,562 to 2,996 | 8, but never exceeded |
| Eager without relays, 16 | 8 | Zipf, 64 x 3: 333 to 297; uniform floods unchanged | 10 |
| Eager with relays, 8 | not alone | | 7 |
| Relay links, 8 | 4 | bulk through a relay, 128 x 3: 1,165 to 920; floods unchanged | 5 |
| Slots above 32 ranks, 12 | none | 4 x 64: bulk 815 to 728, 16 KiB flood 680 to 586 | none |

At 64 ranks the amount that never blocks takes 16 MiB, plus 4 MiB of excess, so the slots had to go.
Smaller fragments would reduce the excess, but their 192 bytes each would reduce that amount too.
Dropping the daemon's mapping of idle slots would lower its resident size without freeing memory.
Neither was built.

Largest growth of a daemon in MiB under the check's five phases, one run each:

| Nodes x ranks | 2x1 | 2x64 | 8x8 | 16x5 | 16x32 | 16x64 | 24x1 | 24x2 | 24x4 | 32x4 | 64x4 | 128x4 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Before | 16 | 32 | 41 | 62 | 41 | 42 | 38 | 60 | 70 | 64 | 44 | 55 |
| After | 16 | 21 | 26 | 48 | 31 | 32 | 33 | 42 | 45 | 42 | 33 | 39 |

Running four shapes at once understated the growth (32 instead of 52 MiB for one trial setting), since
the receivers woke before the windows were full. The larger shapes above may be understated likewise.

Cost of the whole change, medians in MB/s before and after, at a load average of 42 to 113. The ranges of
old and new overlap in every case except the second local series.

| Case | 0.4 s runs | 1 s runs |
|---|---|---|
| Bulk on one node, 4 x 4 | 2,495, 3,264 | 1,814, 1,719 |
| Bulk to a neighbour, 4 x 4 | 1,399, 782 | 716, 653 |
| Bulk through a relay, 128 x 3 | 942, 885 | |
| Bulk, 4 x 64 | 750, 735 | 302, 282 |
| Incast, 24 x 4 | 177, 165 | 166, 184 |
| Zipf, 24 x 4 | 463, 407 | 439, 455 |
| Uniform 64 B, 24 x 4 | 606, 522 | 688, 703 |
| Uniform 16 KiB, 24 x 4 | 3,046, 2,567 | 4,178, 3,924 |

These runs had no network delay; the smaller windows cost more on a long round trip.

Open: a job's windows are fixed when it first uses messages, from the ranks that the node has then.
Concurrent jobs of a resident tree can therefore exceed the sum. Phased floods by 4 and 8 jobs of 24 x 1, started 0.3 s apart,
grew the largest daemon by 55 and 61 MiB, one run each.
