# A failure detector whose bound is derived

`docs/fault-model.md` has the protocol, the derivation and its limits. This entry has the choices behind them.

## Problem

The previous detector (`failure-detection.md`, `root-failover.md`; last in the parent of 7cf541f) had 46 durations and 3,400 lines. Each
counterexample to the 10 s bound added a rule, and an audit with real processes still measured up to 11.0 s. There were three causes:

| Cause | Now |
|---|---|
| The time until a declaration depended on which probers were alive. | It is a count of the root's own rounds. Probes only keep healthy nodes' counts low. |
| That evidence had to be inherited, by rules of its own. | Each heartbeat is the root's whole state, and an election adopts the newest. |
| The root's timeout depended on the job mix. | Replacing a root ends no job, so one timeout of 0.8 s serves all. |

## Options rejected on paper

| Option | Why not |
|---|---|
| Nodes report by themselves, in datagrams | A site that passes only TCP needs the TCP path anyway, with the same bound. Datagrams would be a second transport, with their own authentication and replay window. On TLS links nothing can be forged or replayed. |
| Nodes report by themselves, over TCP | If all do, a paused root meets N handshakes. If only the heads of subtrees do, each head that fails just before its report hides its subtree again. The root already knows whom it misses. |
| Redial an unanswered link on a timer | Every pause and every overload would cause handshakes. The kernel knows whether the peer's kernel acknowledges (`Transport::is_link_stalled`), and only then does a new connection help. |
| Count T in real time | A node whose pause overlaps the root's would die. The worst case is the same, because an outage can begin just before the declaration. |
| Count only the rounds that a quorum has answered | Node failures that hide half of the tree could stop the clock repeatedly. |
| A long root timeout while no node is suspected | A node that is lost with the root would take that timeout plus T. |
| Only ever bypass the silent node | Its replacement can fail too, any number of times. Planted as a bug, this exceeds 9.5 s in `failing-heads`. |
| Flatten every tree at the first overdue bypass | 2,000 handshakes at the root take longer than a bypass, and a loaded machine would trigger it. |
| Carry views and leases in the replicated log | The log shares the main thread and its links with job data, and a lease must not wait behind those. |

A node that rejoins can take a new index: the dead set then still only grows, and a larger table is one more kind of proposal, which
the election's check of both memberships already covers. That is not built.

## What the independent check found

The derivation was checked before the code was run, and the code again with real processes.

| Finding | Change |
|---|---|
| A successor forgets one round of answers, and T has no round to spare. | A vote counts as an answer. |
| Ancestors can fail between the pre-vote and the vote, so 3 H were paid twice. | A candidate keeps its probes until its first view. |
| An outage uses up the leases, and their renewal was missing from the sum. | The two heartbeats that renew a lease do not wait for rounds. |
| In a blackout, the lowest node of each machine hears a higher node over loopback. | It must hear another machine. |
| With T = 4.8 s, a lease of 8 s did not cover a second outage. | T = 4.6 s. |
| The root's probe budget contradicts "the root probes it within 3 rounds". | First only documented, which was wrong: with about 700 of 1,000 nodes lost, a blackout then killed 14 or more survivors. Nodes that have answered now stay targets, and other nodes probe what is beyond the budget. |
| A node pauses, a fence succeeds, and it pauses again with the root. The successor has not seen the gap. | First only documented, which was wrong too: it killed the node in 5 of 10 real runs, and in 24 of 60 schedules of the two `pauses-around-fence` cases. Such a fence now waits for a commit. Making nodes wait for a fresher lease was rejected on paper, because it starves fences once a round trip takes 0.35 s. |
| The simulator gave every node 1 s after a blackout of the whole network, so those schedules could not fail. | Only an outage of the node alone extends its deadline. |

## Other faults of the first build

| Found by | Fault | Change |
|---|---|---|
| `PausedRootCausesNoConnection` | A resumed root ran its timer before it read the answers, and probed. | A late round waits once for 25 ms. |
| `HealthySubtreeSurvivesWhenConnectingTakesSeconds` | At 600 ms per round trip all answers looked old, and the hidden nodes lost their turns. | The topmost probes go by arrivals, not by age. |
| A profile | Every node parsed all nodes' numbers in every heartbeat. | It looks up its own. |
| Reading, after real runs counted two resent frames | A successor's mesh link can arrive before the heartbeat that names it. | The link's first frame carries the view. |
| `resident-random` 40000238 | Indirect probes skipped the nodes on the root's machine, and one of those had the only working path. | They take turns too. |
| `resident-bound` 102589, 105169 | A blackout dropped the replies to a new root's mesh handshakes. The backoff was the peer's, so the links did not look stalled. | After an outage, a handshake that is 1 s old is redialed. |
| `failover-in-view-change` 50000024, 50011158 | A node that got a job's spec only from the new root had missed a death, and numbered the next one differently. The job never started. | A node keeps no dead set before it starts ranks. |

Two other failures were errors of `resident-bound`, which drew more faults than its 9.5 s allow. In 40000735 a lost head hosted a root, which made three losses
of the root; resident heads are now drawn from the other groups. 50002276 has two losses and an outage; such schedules now have the formula's 10.475 s.

## Measurements

| Run | Result |
|---|---|
| Promise checker, 2,000 x 64 on 250 VMs (b4e19c2), a machine lost 0.28 s into the wireup fence | worst detection 5.08 s, fence error 5.14 s; 6.4 s with the previous detector |
| The same, the root and 100 daemons paused for 3 s | no death |
| 19 further launches of 128,000 ranks, with up to 35 s of CPU saturation | no false death |
| Real processes, the audit's aimed schedules | worst 8.15 s |
| 1,088,000 fresh schedules of all cases at 854792c, about 17 ms each | 3 failures: 50000024, 50011158 and 50002276, above |
| 1,088,000 fresh schedules at 06a2249, seeds from 60,000,000 | no violation |

Idle cost in percent of a core: 2,000 local nodes at radix 8 on one 32-core VM, at a load average of 125 to 165 from other work, in samples of 6 s.

| Build | Median daemon | Busiest daemon | Root |
|---|---|---|---|
| Previous detector | 0.021 | 0.09 | 0.13 |
| First build | 0.069 | 0.59 | 0.83 |
| Nodes read only their own number, partial answers wait 25 ms instead of 10 ms, and each heartbeat restarts the root's timer | 0.053, 0.053 | 0.49, 0.49 | 0.52, 0.51 |

Those three changes were not measured separately. The busiest daemon is **at the limit** of 0.5%.
