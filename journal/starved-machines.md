# Starved machines

## Problem

16,000 x 64 on 250 two-core VMs [failed twice](where-time-goes.md#at-the-limit-a-million-ranks-on-250-vms), with 3,900 false deaths and a saturated root. The machines' records
showed two things. While the ranks started, the tunnel's process had 3 to 9% of a CPU, and 3% is one share in 65: each node is a session, and so an autogroup. Afterwards most machines were
20 to 50% idle, and the daemons used 0.8 s per second without progress. So the start began the failure, and the protocol sustained it.

The simulator's case `starvation` gives each thread and the tunnel of a 64-node machine 1/32 of a CPU, in random episodes. With episodes of 1 to 8 s, the old code at 16,000 nodes
made 46 views in 9 s, gave one node 1,927 children and one process 4,551 links, and declared healthy nodes dead.

## Causes and changes

| Cause | Invariant |
|---|---|
| A group whose nodes were all bypassed dissolved into the next head, or the root. | It keeps a head of its own, and a responsive node is restored to replace a silent head. A node has at most radix + 1 children per level. Only an overdue death flattens a tree, of up to 2,048 nodes. |
| Each view restarts every vote, and five came per second. | Views are one round further apart for each 32 silent nodes, up to 1.2 s, and an overloaded tree with over 128 gets none. An overdue death gets 8 at once, after which the 10 s are lost anyway. |
| A starved node had 4.6 s. | It has 7.6 s in an overload, which also counts as CPU wait for the leases. The sign is that silences which began in 8 different rounds have ended. |
| All nodes dialed each unreached node, in search of a relay. | Not in an overload, nor on a machine with over 16 silent nodes |
| Two delegates redialed all 64 nodes of a machine in each round. | 8 unacknowledged dials per machine and round |
| Delegates were starved themselves. | In an overload, no late node is one. |
| Each node whose peer was silent for 4 s made the root dial it, as a relay. | Only if that peer answers heartbeats. The first attempt changed nothing, because a heartbeat's entries for dead nodes are arbitrary. |
| Finish reports were relayed by the first node after a dead range. | The search steps by the ring's stride. |

Each change by itself, in the simulator:

| Case | Variant | Result |
|---|---|---|
| 2,000 nodes, episodes of 1 to 4 s with gaps from 0 s, 8 seeds: runs with a false death; most links of a process | All changes up to the dial window | 3; 300 |
| | Without the 7.6 s | 7; 287 |
| | Without the rule for silent machines | 5; 615 |
| | Without the dial window | 5; 523 |
| 4,000 nodes, the final case, 5 seeds: the root's dials | With and without late delegates | 4,481 to 4,794; 3,486 to 3,992. No death in either |
| `lose-quarter`, 4,000 nodes: the root's dials; most links | Before and after the rule for dial requests | 2,048 and over 1,243; 1,122 and 929 |
| | And the stride | 1,120 and 651 |

**What the protocol does not survive.** With episodes of 5 s or more and gaps from 0 s, nearly every run still lost a node: some machine is then starved for over 7.6 s, and the model's
tunnel, at 312 packets per second, hardly carries a healthy tree's heartbeats. The committed case has episodes of 1 to 5 s and gaps of 2 to 4 s, so it is milder than the one that the old code ran.
At 16,000 nodes one of two seeds passes, with at most 604 links per process. In the other, one node dies: it had become a delegate, and that work delayed its own answers.
The overload also takes time to show: with 50 of 800 nodes pausing in each round, a node whose pause of 6 s began with theirs was lost, and with 1,200 nodes it was not. The cause was not traced.
`lose-quarter` at 16,000 nodes is known everywhere after 4.6 s, and the root opens 1,257 links instead of 10,492.

## Why the tunnel starves

| Design | Result |
|---|---|
| A machine's nodes share a session, so that nice values apply between them (ea7d2392, removed in c00607b7) | **Wrong.** 2,000 x 2 on 6 contended CPUs lost hundreds of nodes, where separate sessions lost none. Single daemons were silent for over 4.6 s while the root ran on time. The cause was not traced. |
| Each node lowers its autogroup's weight, to four sessions per machine (kept) | 64 nodes x 64 on two CPUs, three alternating runs: another session that needs 32% of a CPU got 20 to 27% before and 31 to 32% after. Its longest 3 ms cycle fell from 52 to 91 ms to 12 to 14. The launch took 6.4 to 7.0 s and 6.2 to 7.1 s. |
| Pacing the ranks' start | Not built. The daemons need the same CPU time, and each keeps its share. |

Without privileges the kernel admits ten such changes per second, which would leave the nodes unequal, so they make none.

## Other options

| Option | Verdict |
|---|---|
| A delegate skips a node for which another node of its machine answers | Built and dropped: 3 runs of 8 failed with and without it. |
| No bypass in any overloaded tree (84a766c1) | A tester paused the ancestors of a dead rank in turn, among 40 nodes with rolling pauses, and survivors learned of it after 16 s. Only a node's death becomes overdue. That case now takes 1.0 s, but a large overload still delays a rank's death. |
| A second fixed parent | Not needed once groups keep their heads, and both parents may be starved. |
| Votes that survive a view | A partial vote depends on the subtree and the dead set, and announcements on the order within one view. Fewer views were simpler. |
| A longer timeout for nodes that report CPU pressure | A loaded machine would always have it, and lose the slack for an outage. |

## A job whose ranks all fail

`crash-all-ranks --nodes 16000`, with 1,024,000 ranks, ends 10.3 s after the first failure, both when all crash at once and in four waves under `continue`. The message has one line.
The root is busy for all that time, because the model charges a packet for each node's report. Reports are still not merged.

## Slack in the 10 s

- **A root that can send but not receive** delivered one heartbeat on each established link, the last 1 s after its loss, and the host withdrew its candidate (`resident-bound`, seed 330000505: 9.73 s, now 8.73 s).
  A heartbeat no longer ends the root's silence if it shows neither a recent commit nor an answer whose link has stalled. The first version
  looked only at the newest link, and missed a root whose helpers delivered a heartbeat every 0.4 s (seed 44, which failed before too).
- **Eleven candidates.** In a real run of `test_all_faults_occur_just_before_the_declaration`, 11 of 20 nodes started a root in the same 10 ms after the blackout. TCP retransmits 3 s after a loss, so higher
  nodes were heard before the redial to the lower ones. That costs little on an idle machine (8.1 s), and is the probable cause of 10.7 s under TSan on a slow one. The lower nodes now get a further
  ping. Of 240 simulated runs, 163 had further candidates before, and none after.
- T cannot shrink: it is the 3 s pause, a repeated ARP request and two rounds.

## A cold launch of 2,000 x 2 on few CPUs

One run each, beside other work:

| CPUs | Code | Result |
|---|---|---|
| 6 | Before | 23 s |
| 3 | Before | 96 s, of which the gets took 61 |
| 3 | After | Ends 18 s after one SIGTERM during the gets. The monitor threads had a third of the CPU time. |
| 2 | After | The root got no CPU for 8.9 s, with a 2,000th of the machine. All leases expired. |

Heartbeats cost a fixed CPU per 2,000 nodes, so a launch slows down without limit as its share approaches that. **This is open.** Rounds would have to slow down with the nodes' own CPU wait, which
their answers do not report, and the root needs a larger share without outrunning them.
