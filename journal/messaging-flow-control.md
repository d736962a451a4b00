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
