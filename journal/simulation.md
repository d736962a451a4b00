# Whole-cluster simulation

## Problem

Each layer had its own random fault test, but the promises are about their composition: a verdict in
membership, a detour in the mesh and a fence's outcome share one 10 s deadline.

## Design

- The simulator repeats the daemon's composition over the simulated network. A process has two event
  loops, so that the main thread can block on a stale lease while the monitor thread runs.
- Checkers compare what ranks see with what the injector did, never with the protocols' own records.
- Most frame triggers name the kth distinct frame type of the run, nested frames included, so a new
  protocol gets faults at each of its steps without a change to the generator.
- Fencing is tested with canary frames, which a resumed node sends before it reads its input.
- Schedules stay inside the fault model: outages are 2 s apart, and a blackholed link has a live
  third node. A second outage within one detection extends the deadline by its length.

## Bugs found

The first 31,800 schedules had 7 failures, from bugs 1 to 3. The next campaign found 4 and 5. Seeds
are of the case `random` unless noted, and all run in CI.

| | Seeds | Violation and cause | Fix |
|---|---|---|---|
| 1 | 13634, 23248; `freeze-leaf` 272 | A node that resumed after its verdict gave its ranks a fence success, because its lease still counted as fresh. | Membership reports the earliest time of a verdict. That change was already under way (failure-detection.md). |
| 2 | 30908, 17067, 13865 | After a verdict that other faults had delayed past 8 s, a blackholed control link took 2.2 s to fail. | After a death, control sessions probe through relays once a frame is unacknowledged for 0.5 s. |
| 3 | 14967 | A relay went silent 33 ms after a late verdict, and the next heartbeat came too late for a bypass. | Rounds of 250 ms in the second after a verdict. |
| 4 | 301170, 401337 | Fix 2 lasted 3 s, and so ended together with a 3 s outage. | It lasts 5 s. |
| 5 | 501797 | A blackout began during a handshake after a reset. The session waited for its 10 s connect timeout, so a node missed a rank's death. | A session that is still connecting after 4 s probes through relays. |

The first version of fix 2 left seed 13865 failing: 27 of 32 nodes were silent, and so were most
relay candidates. A node now also tries its own parent. Probing through relays at all times was
rejected on paper: a peer that resumes from a pause can answer the probe before it reads the direct
link, and the resend would violate P5.

Two kinds of failure were errors in the fence checker. It counted a rank that finalized after it had
entered as a lost participant, and it applied the deadline to the call of a rank that had itself died.

The 10 s bound is tested, not proven. By the timers, the slowest verdict (6.1 s), a 3 s outage and a
relay that goes silent just afterwards (about 1.1 s until its bypass) add up to slightly more.

## Figures

| Run | Result |
|---|---|
| `--case random --count 17000` from seeds 100000, 200000, ... 500000, and `--case all --seed 1000 --count 400` | 100,600 schedules, 86,728 of them with a triggered fault; 191 million frames; no violation (commit 2545cd0) |
| Slowest detection in those | 11.3 s, with a deadline that outages had extended |
| 2,000 nodes: `lose-tenth`, `pause-root` and `freeze-interior` | 6 CPU-seconds, 0.2 GB; slowest detection 5.9 s |
| 16,000 nodes: `lose-chain` | 40 CPU-seconds, 2.1 GB; detection 5.9 s |
| `tools/mutate_core.py` | 10 of 10 planted bugs caught by the expected checker: 2 for P1, 3 for P2, 1 for P3, 2 for P4, 2 for P5 |

## The limit on connections

The P5 check allowed a job 24 connections per process, which assumed that messages follow the tree:
one link per process. With base-4 routes, two schedules without any pause exceeded it (`stream` seed
91 and `lose-root` seed 13). The check then allowed two dials for each route link that carried packets
and 22 per process for the rest; the allowance per pause is still 24. One dial per route link was
tried first and was too few: seed 13 opens 709 connections against a limit of 681, and 114 of them,
in the second of the shutdown, carry only a hello.

An independent review found that about one extra connection per link would then pass. The second
dials came from sessions that still held unacknowledged frames when their peer exited. A daemon that is
shutting down now redials only its running children, and the check allows one dial per route link. In
280 schedules, the other links came to at most 16 per process without a pause.

The allowance per pause fell from 24 per process to 4, plus 24 per paused process. A planted redial
every 50 ms exceeds it. A weaker one, which stops after 20 attempts, does not.

## Repeated spawns during a pause

A campaign with a modified workload reported a fence that succeeded after a participant's failure. That
was an error of the model: a repeated spawn had started a healthy daemon on a lost machine, which the
simulator now refuses. But the trace showed why spawns were repeated. A daemon that spawns before its
callback is answered defers its children's callbacks, and took those children for overdue, at every level.
A 3 s pause of the root started 886 daemons for a subtree of 128. It now starts 128.

## A pause during the shutdown

In `stream` 7095072 a child of the root pauses just before the order to stop reaches it. Its subtree runs on
while the other half of the tree exits without sending its delayed acknowledgements. Each such session redialed
and then probed through relays, which exceeded the limit on connections. A process now sends those
acknowledgements before it exits, and the dials after the job's end fell from 461 to 112. Sessions that
queue a frame after their peer's exit still redial, with backoff.

## Open counterexamples

`attached-outage-in-hidden-tree` 9403502 and 9406194, and `attached-outage-in-two-detections` 9702280: ancestors go silent
at a verdict, an outage precedes their bypass, and some survivors learn of the death after 10 s ([root-failover.md](root-failover.md)).
