# Failure detection

## Problem

A crash must be known everywhere in 1 s and a silent death in 7 s, whatever else fails with it. A
3 s pause, a 3 s blackout or a blackholed link must kill nobody, a paused root must not be met by
thousands of connections, and an idle daemon should use under 0.1% of a core.

## Choices made by calculation

The rejected options here were not built or measured.

- **Heartbeats from the child every 250 ms, with an echo.** A parent of 16 would wake up and send 64
  times a second; at 20 to 50 us each that is 0.13 to 0.32%. The lease would also age by one interval
  per level, and radix 2 has 13 levels. Chosen: one round a second from the root, forwarded at once.
  A missing answer shows after 0.5 s, so a silent node is noticed after 1 s on average.
- **Orphans search for a new parent.** An orphan cannot tell a dead parent from a paused root, so the
  search needs a bound that still finds the root when all nodes but one are lost. Chosen: orphans
  wait, and the root's probers find them. A probe and a bypass link are then the same thing. A paused
  root causes no connection at all, which a test asserts.
- **Probe orders and results relayed by the tree.** Every relay can fail during the detection.
  Chosen: probers are nodes that the root watches directly. The cost: in a total blackout the root
  has no other prober, and held 32,016 connection attempts at 16,000 simulated nodes. Groups of 4,096
  nodes now take turns (4,140 links), which leaves an attempt 280 ms at that size.
- **A fresh 3.5 s of failures from a replacement prober.** A prober lost just before the verdict
  would push it past 10 s. Chosen: evidence adds up across probers, and each of two needs only 1.5 s.
- **Bypassing every silent node.** A blackout would flatten the tree under the root. Chosen: only
  nodes with a reached node behind them.

## Counterexamples

The first version passed every scripted scenario that was run and 1,000 random schedules. The
failures below came from seeds 5,000 to 34,999 of `membership_random_test`, and are now its
regression seeds. All were late detections; none was a false death.

| Seeds | Detection | Schedule | Change |
|---|---|---|---|
| 11903, 13098, 19128, 31021, 33426 | 10.02 to 10.46 s | A silent death, a further failure or pause, and a 3 s pause of the root | The verdict had needed 4 s of evidence on a clock that stops with the root. It now needs 3.5 s of that and 4.5 s of real time since contact was lost. Deep descendants are probed after 0.6 s instead of 0.8 s. |
| 11903, 23359 (after that change) | 10.58 and 10.12 s | A node fails below a paused ancestor, and the root pauses too | Reports expired only when a new round was forwarded. A resumed node that answered a heartbeat of the old round vouched for its failed descendant, which restarted the detection. Reports now expire before every answer. |

The second cause had been considered during design and wrongly dismissed, on the assumption that a
resumed node always reads a newer round first. After both changes, seeds 15,000 to 104,999 passed.

Found by reasoning: a node answers a round before its children do, so its answer
is up to one round old. Ancestors that each go silent within 0.5 s after answering, in consecutive
rounds from the bottom up, delay a descendant's detection by 1 s per generation. Constructed at
2,000 nodes and radix 2, that took 14.9 s, and three healthy nodes lost their leases. Deferring each
answer until the children's was rejected on paper, because the timeouts nest. Reports now carry the
oldest round that they rest on, and the same schedule takes 8.9 s. Only nodes with three generations
below them send a second report per round.

Two of seeds 0 to 29,999 failed afterwards, when the changed traffic drew new schedules. Seed 13230
took 10.2 s, with 8 nodes failing and 3 s pauses of 6 nodes and of the root. In seed 21115 a paused node
with a blackholed link to the root died, because both other nodes paused before it resumed: 5.1 s
without any path. Seed 47508 took 10.4 s, with 25 of 34 nodes failing and pauses of two more and of
the root.

Requiring 3.0 s of failed probes instead of 3.5 s was tried for these, and reverted. In a partial run of
the same seeds, two others were late (10.02 and 10.31 s) and seed 24415 killed a healthy paused node.

## Overlapping pauses

Later traffic changes drew new schedules again, and 3 of seeds 0 to 100,001 failed.

| Seeds | Cause | Change |
|---|---|---|
| 42969 (10.31 s), 66332 (10.20 s) | Probers paused or failed shortly before the verdict, in 66332 followed by a root pause. The total evidence was complete, but each resumed or new prober started its 1.5 s again. | After 6.5 s unreached, 0.6 s per prober suffices. A node without heartbeats has lost its lease by then, so waiting does not save an overloaded node. |
| 24415 (false death) | A leaf's parent froze, its grandparent paused, the root paused before probing it, and then the leaf paused. Its lease expired during that pause. | A parent forwards its lease to the children of a child that has been silent for 4 s. No traffic is added while all nodes answer. |

Seed 24415 failed here with 3.5 s of failed probes, so the 3.0 s above was probably not its cause.
The relay changes that seed's schedule, so `MembershipLeaseRelayTest` scripts it; the leaf dies there
when the relay is disabled.

A lease of 8.4 s was tried first, and reverted: 12 cases of `membership_test` failed, which checks
when cut-off nodes end, and seed 53574 took 10.15 s.

With both changes, seeds 0 to 100,001 pass. Schedules within 0.5 s of their deadline, or past it, fell
from 26 to 10, and all but one keep 0.28 s or more.

Seed 53574 takes 9.95 s. Failures a second apart stay unnoticed for 2.4 s, the root pauses for 3 s,
and the 4.5 s start only then. Counting them from before the pause was rejected on paper: the root's
first heartbeat after a pause does not list the node, and so defers its verdict by 4.5 s.

## A pause of the root no longer restarts the verdict delay

By the timers, a failure that one ancestor hid before such a pause took 10.2 s. The objection above goes
away if the root expires its reports before it issues a lease: the first heartbeat after a pause then
lists every node, and a second one follows 60 ms later for those that have answered. The 4.5 s now count
from the last lease that did not list the node, which also gains 0.5 s without a pause.

`ParentHidesAFailureUntilTheRootPauses` takes 9.27 to 9.31 s, and seeds 0 to 99,999 pass. The rest is 2.5 s
of hiding, the pause and 3.5 s of probes, which cannot start sooner unless nodes connect to each other
during every pause of a cold tree's root. The detection times further down predate this change.

## Crashes during a transfer

See `slow-links.md`.

## Refusals

One refused connection was a verdict, so a firewall REJECT on one link killed a node. Counting the
parent as one of two witnesses was rejected on paper: relayed reports do not say who was refused.
Two of three probers must now be refused. One simulated crash takes 79 to 92 ms instead of 47 to 67.

## No success after a verdict

| A daemon answers its ranks while | Result in random schedules |
|---|---|
| 3.25 s of its lease remain (a guess) | Violated within the default test runs |
| 4.5 s remain (the longest grant minus the verdict delay) | Violated in 9 of 30,000 |
| 3.5 s remain of a lease that the root issued while it reached the node | Never violated in 60,000; kept |

The second derivation assumed that an unreached node gets no new lease. It can, from a watcher whose
report is then lost to a partition, so no constant alone is sufficient.

## Spinning ranks

8 daemons and 512 spinning ranks on one core, with a fence of 32 MiB, lost a node: the monitor thread
waited for the ranks' time slices. With 16 further spinning sessions on that core, it waited 0.4 to
0.8 s per wake-up and a node died. With a 100 us slice it waited 0.08 to 0.22 s and none did (one
run each). On one-core VMs the slice did not help, and nice values replaced it (`baseline.md`).

## Detection times

Simulated, worst survivor, 62 to 2,000 nodes at radix 2 and 16 (the last row also at 16,000):

| Fault | Time |
|---|---|
| One crash | 79 to 92 ms |
| 10% or a contiguous 20% crash | 91 to 320 ms |
| Lost rack and a 3 s pause of the root | 7.7 to 8.7 s |
| Silent loss of one node, three generations or a rack | 5.2 to 6.0 s |
| Silent loss of 10%, or of all nodes but one | 5.0 to 6.0 s |

## Idle cost

`bench/failure_detection.py idle`, 272 daemons on one 32-core VM. At a load average of about 20 from
other work, a leaf used 0.016% of a core, and daemons with 16 children 0.16% (node 0) to 0.23%:
**interior daemons missed the goal**. The guess that a round would cost one or two wake-ups was
wrong: `perf` counted 14 context switches a second. 62% of the samples were in the kernel, and 22% in
loopback delivery, which a real network charges to the receiver. The transport adds one timer and one
`TCP_INFO` call per link and round.

Four builds then ran side by side, one 5 s sample each, on a machine that was not quiet. None met
the goal for every daemon, and none was kept:

| Build | Median (a leaf) | Node 0 | Maximum |
|---|---|---|---|
| Unchanged | 0.014% | 0.135% | 0.18% |
| The transport's stall checks aligned to a 250 ms grid | 0.016% | 0.122% | 0.24% |
| No stall checks on established links | 0.011% | 0.092% | 0.24% |
| The same, and a 3 ms sleep after a burst to batch the answers | 0.011% | 0.085% | 0.29% |

The last build was kept later, with the stall checks off for membership links only: a watcher redials
an unanswered link by itself. On a quiet 32-core VM, three 6 s samples each:

| Build | Median (a leaf) | Node 0 | Maximum | Root |
|---|---|---|---|---|
| Before | 0.014 to 0.015% | 0.115 to 0.137% | 0.139 to 0.148% | not measured |
| After | 0.010% | 0.089 to 0.096% | 0.108 to 0.120% | 0.094 to 0.122% |

**The busiest daemon and the root still miss the goal.** On a busy machine, 46% of a parent's samples
are now in its 17 `send` calls per round, and 27% in the loopback delivery inside them. A heartbeat
interval of 1.25 s would meet the goal by calculation, but adds 0.25 s to detections that already
come close to 10 s. The cost is proportional to the number of children, so the default radix went from
16 to 8 instead. That adds one level at 2,000 nodes.

At radix 8 **every process meets the goal**. On a quiet 32-core VM with 272 daemons, three 6 s samples
(commit 3089480): the median 0.009 to 0.010%, node 0 0.054 to 0.068%, the busiest daemon 0.064 to
0.077%, and the root 0.074 to 0.087%.

Later the root wrote an earliest verdict time for every node in every round. It now keeps one set of
nodes per round. The root's cost on the same kind of VM, three alternating 6 s samples; the second build also
has other changes:

| Nodes | Before (fc1fe10) | After (2b69918) |
|---|---|---|
| 272 | 0.076, 0.063, 0.062% | 0.071, 0.071, 0.075% |
| 2,000 | 0.108, 0.100, 0.127% | 0.097, 0.109, 0.097% |

The difference is within the noise, so that loop was not what makes the root of 2,000 nodes more expensive. Its
monitor thread wakes 14 times a second, against 5 at 272 nodes, which fits the second report that each
of its 8 children sends once it has three generations below it. That is O(radix), but **at the goal's limit**.

## Real processes

`bench/failure_detection.py`, 64 local nodes, until the last surviving rank knows. Killing node 0's
daemon: 54, 56, 59, 103 and 680 ms; the last three ran beside the 1,088 daemons of the comparison
above. Freezing nodes 0 to 5: 6.06 s, one trial.
