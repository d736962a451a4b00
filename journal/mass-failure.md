# Suspicion must not create more load than the tree can carry

## Problem

At 6355b8a3, 475 of 500 healthy nodes were lost after the other 1,500 froze on VMs, and 640 resident nodes on one CPU ended their tree
without any fault. The [simulator's cost model](simulated-costs.md) reproduces the first. Reading found these loops; their shares were not measured.

| Loop | Change |
|---|---|
| The root dialed 250 silent nodes per round, closed each attempt after 0.4 s, and kept a link to every survivor. | Sectors with one delegate each (`SectorMap`), whose reports are merged (`ProbeHelper`) |
| Scattered failures made a heartbeat about 10 KB at 2,000 nodes, in segments of 536 bytes. | Bitmaps (`NodeSet`), slices per subtree, and no entries for dead nodes |
| Merging one answer cost the root the size of the whole table. | `SequenceTable` is a vector of runs. |
| Each survivor that was found caused two extra heartbeats to all targets. | During a search they go only to the root's children. |
| Every node that missed a heartbeat dialed up to 13 others. | 32 hosts search. |
| Every orphan of a mass crash dialed the root. | Only those near the top do. |
| Rounds passed while the root's input was unread. | A round is prolonged while the newest answer is late. |

## Options rejected on paper

| Option | Why not |
|---|---|
| A second fixed parent | With 90% failed, a fixed graph needs a degree of about 100, and some pattern still cuts it. |
| Each subtree's head probes its subtree | If one group fails almost whole, its head dials 2,000 nodes while the others are idle. |
| Every responsive node derives its share from the heartbeat | All nodes need the whole silent set, and the shares change in every round. |
| Heads renew leases | Not needed: a delegate forwards the root's heartbeat, which is the lease. The lease's proof is unchanged. |
| Survivors dial upwards | They cannot tell a failed parent from a paused root. |

## What failed

| Attempt | Result | Change |
|---|---|---|
| Delegates, with crashes handled as before | 2 of 12 simulated failures at 2,000 nodes lost healthy nodes, both crashes. The root opened 8,247 links and accepted 3,825. | One crash check at a time, for up to 256 nodes, with fixed helpers; refusals merged on their way up |
| A report whenever no target is pending | At 16,000 nodes each second answer of a survivor became a report, and 35 healthy nodes died. | Only the last pending target causes one at once. |
| 32 hosts, doubling after 3.8 s | 640 nodes on one CPU: still 24,083 connections. | A further host defers to a parent that answers on the existing link. |
| The same | 1 of 2 trees ended. The first death was a low node that hosted a candidate. | See below. |
| A candidate delays its search by two rounds | The tree ended after two elections. | Kept, but not sufficient |
| A higher autogroup weight for the root | 3 of 3 starts failed. The root ran on time, and suspected and bypassed starved nodes. | Removed. The root's own starvation slows the rounds, which protects the nodes. |

Each daemon has a session, so autogroups give the root 1/640 of a saturated CPU, whatever its thread's nice value. It stalled for up to 3.2 s. A candidate
shares its host's session, so its start and its dials starve that host. This is the probable cause of the one lost node in
`overload_ends_resident_tree`; no failing run of that script was traced. So a host whose timer is late, on a machine with the root and over 128 daemons, waits 3.8 s.
A first version used only a timer that was 100 ms late, and missed an election during the start.

## Results

| Case | Before | After |
|---|---|---|
| `freeze-three-quarters --nodes 2000`: links that the root opens, its CPU time, lost healthy nodes | 6,149; 4.75 s; 99 | 214; 1.0 s; 0 |
| 640 nodes on one CPU, first job | 17,000 to 37,000 connections, and the tree ends | 3,800 to 4,200, and 3 of 3 succeed |
| 900 of 1,200 local daemons frozen at random, until the last survivor knows | not run | 4.7 s |
| Idle, 272 local nodes, three alternating samples: the median daemon, in percent of a core | 0.048, 0.044, 0.045 | 0.048, 0.048, 0.048 |
| 16,000 simulated nodes, 90% frozen at random: detection, the root's links and CPU time | not run | 4.5 s; 323; 1.2 s |
| The same, resident with 49% | not run | 4.1 s at T = 4 s; 149; 1.2 s |

At three times the costs, all 27 combinations of fault and pattern at 2,000 nodes passed but one: 49% of a resident tree crash at random. The scan's handshakes then
fill the root's thread, and the simulator's timers never let it read an answer. Asio handles ready sockets before a timer. That test uses twice the costs.

## Not done

- A cold wireup of 2,000 x 2 local nodes on 6 CPUs, beside builds, ended with "the root daemon was silent for 8 s" (one run). On all 32 CPUs, 2,000 x 4 took 12.7 s.
- 640 nodes on one CPU still ended their tree in 1 of 10 later starts, with 26,490 connections, while builds ran at idle priority and the host took 13% of the CPU time.
  The other nine opened 4,000 to 4,700. Presumably the root stalled for over 3.8 s, after which the search feeds itself as before; the run was not traced.
- Above 2,048 nodes, each head that fails just as a death is delivered still costs 0.6 s. Removing that needs ranks to learn of deaths from heartbeats.
- A node that rejects all packets with resets counts as crashed, and the job's result skips its lease. Only an orderly close proves an exit, but a killed
  daemon with an unread heartbeat resets its link too, and such a job would wait 8 s. The watchdog would have to report the exit. [Done later](firewall-evidence.md).
- A root that cannot dial depends on TCP's retransmission after an outage. [Done later](firewall-evidence.md).
- `test_interrupted_start_leaves_nothing` failed once under TSan. 986 starts of a release build, killed after 4 to 30 ms, left no process. The watchdog's
  first deadline now covers a daemon that hangs before its first lease, which has the same symptom.

## A failure that takes every delegate

The release's promise check killed 1,999 of 2,000 local nodes, and the root declared all 2,000 dead. 22 further runs passed, and so did simulated runs in which the nodes fail at once.
The real test signals them one after the other. With failures spread over up to 1.6 s, the simulator lost the survivor in 2,703 of 3,550 runs.

The first failures start a search, and the later ones take all of its delegates. The root keeps silent delegates while no node responds, because that may be an outage. So no sector was unassigned, and the scan never ran.

| Design | Result |
|---|---|
| Scan the sectors of all silent delegates | No survivor lost in 1,978 runs, but `SurvivorsOutlastABlackoutAtAnyMomentOfTheSearch` lost two nodes. Probably nodes that the scan finds first after an outage make the root replace delegates that are about to report |
| **Scan them unless it may be an outage:** a delegate's kernel answers, or some port refuses | No survivor lost in 558 runs with freezes, crashes or both, and the outage tests pass |

Machines that vanish look like an outage, so that case remains. The next design is the first one, with a new report timeout for the delegates when the first node answers again.
A reviewer noted that the scan can now dial starved machines if an overload silences every delegate. `starvation` at 2,000 nodes passes its link limits with four seeds.
