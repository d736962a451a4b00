# Deaths in an overload

The simulator's `overload+` cases pause every node for 3 s after each gap of 2 to 6 s, which is within the fault model, and fail one rank or node.

## A rank's death with over 128 silent nodes

Such a tree got no bypass, so the report and then the announcement waited at each silent head. The root cannot wait for the report before it acts, since the report is what is stuck.

**Invariant.** For 10 s after a rank's failure, an overloaded tree is repaired as any other. The node marks the next heartbeat, and answers carry the highest mark of their subtree.
That adds no packet, and nothing changes while no rank fails.

| `overload+rank-crash`, 600 nodes, 8 seeds | Over 10 s | Slowest rank, with its own node's pause |
|---|---|---|
| Before | 3 | |
| Views 1.2 s apart, for heads that are silent for 0.6 s (kept) | 0 | 5.9 s |
| The same, 0.6 s apart | 0 | 5.9 s, with 5% more frames |

| Rejected on paper | Why |
|---|---|
| An unacknowledged report goes directly to the root | When all ranks fail, 16,000 nodes would dial it. It does not help the announcement. |
| Heartbeats carry the dead ranks | Epochs and fences need the announcements' order. |
| Treat it as an overdue death of a node | That flattens a tree of up to 2,048 nodes, for every failed job of a busy queue. |

A node's crash (7.5 s) and its freeze met the deadline without a change, in 6 seeds each at 600 nodes and 30 at 40.

## Overload and a pause of the root: open

`overload+freeze-and-root-pause` exceeds the 10 s in 1 of 30 seeds. Take a node that is silent from time 0, and a root that pauses from 7 s to 10 s. If the node is dead, it
must be declared before 7 s. If it is starved until 7.5 s, it must not be. The root sees the same in both, so one of the two promises has to give. A late report costs time and a false death
costs a job, so the timeout stays.

| Rejected on paper | Why |
|---|---|
| Count the root's pause against the extension | It covers only a pause in the first 5 s, and leaves starved nodes 4.6 s just after each pause. |
| Extend only after a silence of over 3 s has ended | The first such silence would be a false death. |
| Extend only for nodes that have been late before | Likewise, for each machine's first starvation. |

## Healthy nodes that died above 128 silent ones

An independent tester found both.

**A relayed node went to a delegate**, which had no path to it either, and the root forgot its relay. One 3 s pause of 5% of 2,000 nodes killed it in 4 of 4 seeds. The up to 16 relayed nodes now
stay the root's own targets: 0 of 2. A path fault that begins during the delegation is still fatal in 5 of 8 seeds: among so many silent nodes, the root does not know for which to search.

**A delegate's pauses add to its targets'**, on both ways. In an overload the root now also probes up to 128 nodes that have been silent for longer than a pause explains.
Nodes lost per seed, with pauses of 2.8 s:

| Nodes, mean gap | Before | Probed after 4.2 s | After 3.4 s (kept) |
|---|---|---|---|
| 200, 0.3 s | 8, 21, 14, 17, 21, 9 | 0, 1, 0, 0, 1, 0 | none |
| 320 in groups of 8, 0.5 s | 0, 8, 0, 3, 8, 0 | none | none |
| 1,000, 1 s | 2, 4 | none | none |
| 320 resident, 1 s | 2, 0, 0, 0, 0, 0 | the same | the same |

The first version also dialed starved machines. In `starvation` at 2,000 nodes, 5 seeds, that saved no node, and cost the root 3,120 to 3,941 dials instead of 2,062 to 2,896, and a third more CPU time.
So nodes of another machine with over 16 late nodes stay with their delegates. Two of those seeds then took 3,695 and 3,240 dials instead of 2,896 and 2,610, and 5.6 and 4.6 s of CPU time instead of 4.9 and 4.6.
Seed 1 passes at 16,000 nodes. `lose-quarter` at 2,000 nodes has an unchanged digest.

**Leases** still expired. A renewal crosses the delegate three times, and in a resident tree waits for a commit. With a fixed gap of 0.3 s, 200 nodes of a cold tree lose one in 4 seeds.
200 resident nodes with gaps of 0.3 s lose 11 to 23, and 1,000 with pauses of 3 s and
gaps of 1.4 to 2.6 s lost one in 2 seeds. With real processes on a loaded machine, `repeated_pauses_kill_nodes` still lost 11 of 200 in one run; the tester's run had lost 28.

## Leases after repeated pauses

The root dropped an overdue node as soon as it had answered. But only the next heartbeat, which shows that answer, renews the lease, and that one went to a paused delegate again.

**Invariant.** In an overload, a target of the root that returns from a silence remains one until it has answered a later heartbeat. These count towards the 128 overdue nodes, and need no new link.

| Nodes lost with pauses of 2.8 s and gaps of 0.3 s | Before | After |
|---|---|---|
| 200 cold, fixed gap (the unit test), 4 seeds | 1 | 0 |
| 200 and 320 cold, random gaps, 12 and 6 seeds | | 0 |
| `overload+short-gaps`, 200 nodes | 1 in seed 1 | 0 in 8 seeds |
| 200 cold, real processes | 3 to 11 | 0 |

**Rejected:** also dialing the nodes that had returned through a delegate and were not renewed after 0.4 s. It saved no further node, and `starvation` at 2,000 nodes, seed 2, then failed with 1,037 links
in one process. The kept version peaks at 363, 301 and 410 in seeds 2 to 4, against 360, 296 and 400 before.

**Open:** resident trees. With 90% of the nodes paused, a commit takes longer than a gap, so the renewal arrives one pause later. With the rejected version, 200 simulated nodes still lost 7 to 22, and 200 real ones 39.
`repeated_pauses_kill_nodes` now shows that case. Crediting the time before an overload is detected might help, but would let a node that is cut off outlive its 10 s.

**Open:** a path fault that begins while over 128 nodes are silent. Not attempted. A delegate could report the targets whose kernels do not answer, which needs a new field. That would tell
the node from frozen daemons, but not from machines without power.

## Frames that were resent after a pause

After a death or a failover, a control session probes through relays once a frame is unacknowledged for 0.5 s. A paused peer resumes with both the frames and the probes in its sockets, and reads them in any order.
If it answered a probe first, the sender took the frames for lost, aborted a healthy link and resent them, and the peer resent its own. In a trace of 45 resent frames, 35 were of the first kind and 10 of the second.
The simulator replays a paused process's events in the order of their arrival, so it never showed this.

**Invariant.** A link that is not stalled is abandoned only for a probe that was sent after the peer had answered. That costs a slow link one round trip through the relay, and a stalled link nothing.
`paused_root_and_nodes_resend_frames` then counted 0 in 14 of 14 runs. The full-size scenario with those pauses passed 4 of 4 runs with 200 nodes on four CPUs.
On one CPU it stalled the root 19 times and was stopped after 110 s.

## `starvation` at 16,000 nodes, seed 2

The root never timed the node out. It was a delegate whose thread had fallen 4 s behind, and its watchdog ended it when its lease expired. A real daemon's wait for a CPU defers that,
and a real watchdog spares a runnable daemon. The simulator has neither rule, so it is stricter here, and it was left so.

**Wrong guess:** that the watchdog learned too late of the root's deferral. Passing it on with each heartbeat left the run's digest unchanged, and was dropped.

## The death after 12.5 s

[default-fence.md](default-fence.md) has the observation: the time of a line of output, on a machine where launches took 16 times as long as usual. No log was kept.
Six further runs of 128 x 2 with 32 KB values, a stopped backup and a frozen daemon, beside a load average of 350, failed the fence after 4.6 to 4.7 s and printed the last line after 8.4 to 8.6 s.
That line follows the declaration by 3.9 s, so 4 s of stalls of the root would explain the 12.5 s with ranks that knew in time. That is a guess.

## Planted bugs

A unit test now catches "probe hidden nodes only once they are stale", and a check of every view "let a joining node be a head". Of the 54 mutations, 50 were caught as expected, and the three in headers were not run.
"Resume: start ranks before the start is stored" was caught by another violation than the expected one. Each was compiled by itself and linked into the simulator or test, not run through `tools/mutate_core.py`.

## Fresh schedules

Each row is `--case all`, with as many seeds for each of its 88 cases. The rows between the two commits are states of this change before its rebases.

| Code | First seed | Schedules | Failed |
|---|---|---|---|
| 01a0e113, before | 610,000,000 | 70,400 | 0 |
| Without the probes of overdue nodes | 620,000,000 | 47,520 | 0 |
| With all protocol changes | 630,000,000 | 26,400 | 1: [630000242](order-of-causes.md#a-crash-after-a-ranks-failure-beside-a-frozen-node), which 01a0e113 fails too |
| The same, rebased | 640,000,000 | 117,040 | 0 |
| The same, rebased again | 650,000,000 | 55,440 | 0 |
| dbdc2303 | 670,000,000 | 85,360 | 0 |

4,900 further schedules of the queue, join, child job and `tolerate` cases passed just before dbdc2303. At that commit `lose-quarter` passes at 6,000 nodes, and `starvation` at 16,000, seed 2, still loses a node.
