# A default fence that costs what the ranks read

## Problem

`collect` moves 262 MB to every node. `stream` avoided that only below thresholds just above the `sparse` benchmark, started a job-wide
transfer for one heavy reader, and made a get wait 6 s for a silent node.

"Model" is 32 or 16 two-core VMs with 8 x 64 ranks each and 2 copies, which gives a machine the peers that it has at full size. "Rig" is
2,000 x 64 on 250 such VMs. Times are seconds until the last rank has verified its reads, one launch each unless several are listed.
Launches of one build differ by about 10%.

## Where the time goes

CPU ms of one model VM during the gets of `sparse`, about 7,000 misses: daemons 569, ranks 346, tunnel 81. That is 140 us per miss,
and no function has over 5%. The daemons' share is mostly per frame: by the time in `sendto`, I estimate about one frame per miss. A record in bulk costs
a node 18 us, half of it the first touch of memory. Hence `kFetchOverheadBytes` = 16 KiB. On the rig a round of 64 misses per node takes
65 ms, because the slowest VM is twice as slow as the median and every round waits for it.

Little's law limits batching: 512 ranks spread over 7 stages leave about 9 requests per daemon and stage. Longer delays trade CPU time
for latency at no gain:

| Model, gets of `sparse` | Seconds |
|---|---|
| No delay within a machine, mailbox polled every 1 ms | 0.87, 0.84, 0.88 |
| 2 ms within a machine | 0.78, 0.88, 0.98 |
| 4 ms, and a poll every 5 ms | 0.80, 0.81, 0.91 |
| Half the delay between machines | 0.90, 1.03, 1.05 |

On the rig, half the remote delay within a machine and polling only while it finds requests gave 3.83, 3.67 and 4.36 s against 3.94, 4.57
and 4.78 s without both. They were kept, and not measured apart.

## When to pull the table

1. **Measured rate** (990f1e1). Every 32nd round trip pulled a window, and a node bought the table once it had waited half of the
   extrapolated time. Under the load of the fetches the probe overestimated the price, by my estimate tenfold: 1,000 scattered reads took 10.6 s in
   the model, against 3.2 s with `collect`. Removed in b4e19c2.
2. **A price in bytes.** 6.1 s in the same case. But `sparse` then bought a table of 16 to 34 MB just before it finished, and 2,000 x 4 on
   12 cores failed from the overload.
3. **The first 32 misses of a rank are free** (kept). They cost less than its start. I chose 32 knowing that `sparse` reads 33 values, and that
   it moves the purchase to just above 150 reads on the rig, so this constant is shaped by those two workloads. The 1/32 at which a node joins the transfer graph
   is likewise just below what the first read-ahead of `table` requests.

The share at which to buy is a real trade-off, and neither end meets both goals. On the rig 150 reads take 9.6 s as fetches, and
the table then takes 13.5 s. Buying after about 160 reads gives 11.9 s at 150 reads, but 25.4 s at 256, which is 1.9 times `collect`. Staying
within 1.5 times would mean buying after about 70 reads, and about 20 s at 150, slower than the old default. A blocking reader reveals
nothing about its later reads, so the step cannot be smoothed without paying for bulk earlier. Only a cheaper miss moves it.

On one machine at 256 x 32, medians of 3, default against `collect`: `sparse` 1.10 and 1.44, `table` 1.67 and 1.37, 64 scattered reads
2.36 and 1.28, 1,024 reads 2.60 and 1.48.

## Scans of the whole table

| Design | `table` | `collect` on the same VMs |
|---|---|---|
| Pulls along the fetch routes only (990f1e1), model | 4.1 | 3.1 |
| Nodes that need the table join the transfer graph; routes keep a quarter of the window, rig | 23.4, 23.8 | 15.7, 13.3 |
| They join at 1/32 instead of 1/16, and routes keep one pull | 18.9, 16.8, 18.3 | 14.5, 13.3, 15.7 |
| **No pull along the routes while the graph delivers** | 16.1, 16.5, 15.1 | 13.3, 13.0, 12.8 |
| That with preallocation | 16.7 | 13.7 |

I expected the routes to match the graph, since both send each byte once. They need more frames, and cannot spare a slow machine.
Of the remaining 3 s, about 1 s is three rounds of single fetches and new links, and `collect` starts about 0.7 s earlier on fast machines. The
rest is not traced. Two profiles showed about 65% more time in the first touch of memory for 8% more bytes.

Stopping single fetches while the graph delivers, with the last row but one, took 1,024 scattered reads from 34.3 to 26.2 s.

## Other changes

| Change | Result |
|---|---|
| Read-ahead at any stride | 256 ranks that read a grid column of 357 add nothing to `sparse` (3.75 s) |
| Each hop hedges after 4 latencies, at least 100 ms | silent nodes delay other gets by at most 0.34 s on 128 real nodes. With 200 ms, one simulated reader in 608 took over 1 s |
| Hedging turned off, rig | 4.27, 4.28, 4.61 against 3.83, 3.67, 4.36: false suspicions cost nothing measurable |
| Links opened at the first fence entry, not with the job | 4.41, 4.50, 4.04 against 3.61, 3.40, 3.90 for the released `stream`. Reverted |
| A prefetch pulls a contribution at 1/8 of its ranks, model | `sparse --prefetch` sent 9.9 MB per node instead of 3.0. Now at 1/3 |

The test of dense readers allows 109% of the missing bytes instead of 107%, because a scan is now known at its fourth get, not its second.

Not built: copies held by the gateways, and relays that do not store. Both help only where several nodes share a machine. Jobs that any death ends keep
16 copies, because 2 would add a hop to every get.

## MPI on the rig (132ec19)

| Case | Ranks started | Last entry | Done |
|---|---|---|---|
| PMI-1 `sparse`; `table` | 2.5; 2.2 | 2.5; 2.2 | 5.6; 54.6 |
| `libpmi.so` `sparse`; `table` | 2.7; 2.2 | 2.8; 2.2 | 5.4; 19.2 |
| PMIx `sparse`; `table` | 7.0; 5.3 | 7.5; 6.2 | 13.5; not at 80 |
| Open MPI 4.1.4 at 8; 32; 64 ranks per node | 1.7; 4.1; 7.9 | 3.1; 10.9; 33.4 | 4.2; 22.4; 76.7 |
| MPICH 5 with an allreduce at 8 | 1.5 | 20.6 | not at 60 |

Open MPI's asynchronous start-up failed twice at 2,000 x 32. e11ce8b fixes the probable cause, and was not run at that size.
