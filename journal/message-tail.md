# Small messages beside a one-hop bulk stream

## Problem

On one-core VMs a ping-pong between adjacent nodes has a p99 of 2 to 5 ms, and of about 40 ms beside a bulk stream of the
same pair. The goal is 5x. The benchmark had only the farthest pair, whose relay raises the idle p99. It now has
`ping_beside_near_bulk` and `barrier_beside_near_bulk` too.

## Cause

The first guess, from the length of the stalls, was a delayed acknowledgement in the network's tunnel. It was wrong.
Beside a plain TCP stream, UDP echoes sent every 4 ms showed two patterns, neither of which needs banyan:

1. **The VM is suspended.** Single echoes took 35 to 41 ms, and the probe's own loop did not run for as long. A
   `SCHED_FIFO` thread with a 2 ms timer then woke late too, which rules out other threads of the guest. The gaps end
   every 100 ms (on one VM at 184, 284, 384, 484 ms and so on), and the guest counts them as steal time.
2. **A queue on the path.** On other pairs no end was suspended, but every echo took 11 to 15 ms, nearly all of it in the
   stream's direction. With 1 MiB or less in flight they took 2 to 3 ms. Which hop of the tunnel holds it was not traced.

| Timer thread | Gaps of over 12 ms |
|---|---|
| 64 idle VMs, 1.5 s | none |
| 8 VMs with a busy loop, 2 s | none |
| 32 pairs with a stream, 3 s | on 46 VMs, at least one in every pair; up to 37 ms each, and up to 919 ms per VM |

On each of those VMs, all recorded gaps (the first 22) ended within 4 ms of one 100 ms grid. That is how a cgroup's CPU
quota throttles, and 100 ms is its default period. So the host probably charges its network work for a VM to the same
quota as the virtual CPU: a busy loop alone fits it, and a stream does not. This is inferred; a guest cannot see the
host's settings. TCP's retransmissions were mostly spurious tail loss probes.

No queueing discipline in the daemon can help while the VM does not run. Only a slower stream avoids the suspension.

## Attempts

Four pairs of VMs, with the variants alternating. Cells are medians and ranges over all pairs and runs. The stream's rate
is measured alone, and every limit was always on. The VMs' speeds drifted, so each block has its own baseline.

| Fixed socket options; 12 samples of 1.5 s | Stream (MB/s) | Ping-pong p50 (ms) | p99 (ms) |
|---|---|---|---|
| Plain TCP; idle ping-pong | 66 (29 to 89) | 1.7 | 3.8 |
| Unchanged | 64 (38 to 89) | 7.1 | 41 (8 to 64) |
| CUBIC instead of BBR | 63 (48 to 110) | 7.5 | 44 (5 to 66) |
| Send buffer, and so bytes in flight, of 512 KiB | 59 (51 to 89) | 3.4 | 33 (6 to 40) |
| 256 KiB | 58 (39 to 77) | 3.4 | 17 (5 to 35) |
| 128 KiB | 46 (28 to 67) | 2.3 | 15 (4 to 24) |
| `SO_MAX_PACING_RATE` of 60 MB/s | 58 (48 to 60) | 2.4 | 21 (6 to 30) |
| 45 MB/s | 45 (42 to 45) | 2.2 | 11 (4 to 31) |

A bound on the bytes in flight shortens the queue, but the suspensions remain. The values also fit only this network:
256 KiB allow 128 MB/s at a round trip of 2 ms.

The adaptive design samples the socket's round trip and the lateness of a 5 ms timer. After 100 ms in which either
exceeded a threshold, it sets the pacing rate to 85% of the achieved rate, but not below a share of the decaying peak.
Otherwise it raises the limit by 3%.

| Threshold, share of the peak; 12 samples of 2.5 s | Stream (MB/s) | p50 (ms) | p99 (ms) |
|---|---|---|---|
| Plain TCP; idle ping-pong | 68 (50 to 97) | 1.3 | 3.3 |
| Unchanged | 69 (32 to 84) | 3.2 | 40 (7 to 56) |
| 12 ms, 60% | 54 (28 to 67) | 1.8 | 8.2 (4.9 to 18) |
| 8 ms, 40% | 48 (15 to 68) | 1.7 | 5.6 (3.1 to 9.4) |
| 10 ms, 50%, and a send buffer of 256 KiB | 53 (22 to 61) | 1.8 | 5.7 (3.5 to 8.9) |

That meets the latency goal, but in each variant at least one pair's stream fell below 70% of TCP. Commit 46012ac is a
milder version: 12 ms, a decrease to 88%, and at least 65% of the peak.

| | Unchanged | 46012ac |
|---|---|---|
| 20 samples of 2 s: ping-pong p99 against idle | 8.9 (1.7 to 22) | 4.1 (1.2 to 9.0) |
| Barrier p99 against idle | 7.5 (2.0 to 27) | 3.4 (1.8 to 7.6) |
| Stream against TCP, by pair | 88, 86, 101, 98% | 76, **53**, 96, 87% |
| 12 samples of 4 s beside three busy loops per VM: stream (MB/s) | 43 (25 to 65) | **21** (15 to 33) |
| Ping-pong p99 there (ms) | 49 | 25 |

## Decision

57510b9 removed it, and the goal stays missed for one hop. The limiter cannot tell a delay that the stream causes from
one that busy ranks cause. Busy cores are the normal state of a compute node, and there it halves the stream.

Not built: applying the limit only while ranks send small messages. That would leave a lone stream untouched, but a job
that mixes both sizes on busy nodes would still pay. Steal time, or a cgroup's `nr_throttled`, would be a more specific
signal than a timer's lateness.

## The figures on 64 VMs

c985e42 replaced 38499cf in the docs. It has libssl's records again and the smaller budgets of ecb5299, and it ran on other
VMs. The relay fell from 3.1 to 1.8 million messages per CPU second, and the streams from 90 and 95% of TCP to 80 and
83%. Which of the three differences caused that was not measured. The random floods did alternate with 01fa6c0, which has
the old budgets, three times for 5 s:

| `--window` | 64 B, million/s: 01fa6c0, c985e42 | 16 KiB, MB/s: 01fa6c0, c985e42 |
|---|---|---|
| 8 | 5.6 (5.5 to 5.7), 5.5 (5.4 to 5.7) | 2,015 (1,991 to 2,050), 2,003 (1,994 to 2,038) |
| 64 | 14.3 (14.1 to 15.1), 14.0 (13.6 to 14.0) | 2,862 (2,810 to 2,912), 2,681 (2,619 to 2,793) |

So the smaller budgets cost 2 to 6% at window 64, and nothing measurable at the default. Windows 32 and 96 were not run
again. With c1d040a, once each, they grew 2.54x and 3.36x for 64 B, and 3.28x and 3.37x for 16 KiB.
