> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/failure-bound-review.md`; its commits and figures are not those of the product.


# Second review: the shallow tree and node joins

A reviewer who wrote neither checked both designs on paper against 15abd60, and then the code at 2cefde8 and 1def998. The fault model's table
replaces the one above.

## The bound

No safety violation was found: a tick is an extra heartbeat within a round, which the lease formula already allows. The findings are arguments on
paper unless a figure follows.

| # | Finding in the first derivation | Outcome |
|---|---|---|
| 1 | Every silent death made the tree shallow in advance. That replaces all warm links, and a slow first contact then looks like a failed relay. | The tree becomes shallow only at the first block. |
| 2 | An outage stalls the root's links, so their cost is paid per outage too. | In the formula |
| 3 | Beyond the root's probe budget, the helpers can fail in turn. | Stated: at most 16 ticks |
| 4 | A candidate cannot publish a view, so a block in the election is a further one. | In the formula; a successor's first view is shallow. |
| 5 | Each view restarts the open log batch, which resends the whole untrimmed log, now to 256 children. | **Open.** The bound counts that as one exchange. |
| 6 | A rank's death pays for the nodes that block its report. | Stated |
| 7 | After a blackout, any node whose higher pong precedes its lower one starts a candidate. | Its author reproduced 949 candidates at 2,000 nodes. An isolated node now waits for one more round of pings. |
| 8 | A successor delivers nothing before it has all records. With 16,000 queued jobs on 6 local nodes, its first commit came 0.79 s after the crash. | Stated. A full queue takes the resident 9.48 s to 10.3 s. |

The table's sums agree with the `static_assert`. "Any number of node failures" still has exceptions: each lost candidate, a third block above 256
nodes, and 3, 5 and 8. No checker became weaker, and `resident-bound` has 9.5 s again where it allowed 10.475 s.

## Joins

Admission without a vote, a joint quorum and a promotion are sound. The hazard is the reuse of indexes, because this code assumed that the dead set
only grows. The reviewer proposed to append only; the author kept the reuse.

| Code | With a reused index | Now |
|---|---|---|
| `Announcer` | The joiner handles the log entries of a finished job. | A checkpoint precedes the admission. |
| `Election` | A candidate with the old table wins with the old majority. | It exits on a newer generation. |
| `LogCollector` | The largest dead count gives too small a majority. | Each log carries its membership. |
| `Reporter` | The joiner's first reports are acknowledged and dropped; rerouted output is never resent. | Sequences end with the node, and routes have a version. |
| Checkpoint ballots | They wait for a node that never got the request. | They name their voters. |
| Views and pings | An old view fences out the joiner, and a dead daemon passes for it. | They carry the generation. |
| `Tree` | One more node changes nearly every link. | Added nodes form groups of their own. |

The review of the code missed that a `LogCollector` could start with a node count of 0, which its author fixed in 1def998.
