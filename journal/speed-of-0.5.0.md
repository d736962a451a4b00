# The speed of 0.5.0 on VMs

## First set: the questions

One machine has neither a tunnel nor machines of unequal speed, and holds a fifth of the ranks. So these need the work rig of 250 two-core VMs, with an 8-core launch host for 16,000 nodes:

1. Do all survivors of a frozen quarter of 16,000 x 8 know the deaths within 6 s, now that [deaths travel with the heartbeats](deaths-on-heartbeats.md)?
2. Where does the time of the fixed code go at 2,000 x 64, beside the release and `floor-probe`?
3. Why does a slow machine pay four times the median for misses, but only twice for the table? A patched build counts frames, timeouts and hedges per daemon.
4. Why does one node need 11 s for a table that plain TCP delivers in 1.1 s?

### Results

Two VMs had broken tunnels, so the jobs had 248: 1,984 x 64 and 16,120 x 8. The code is 911d0abd, which has no speed change. `floor-probe`'s limit for `sparse` was **1.02 s**;
with 0.94 s for the backup's copy and 0.24 s of reads after it, the limit is 1.7 s by calculation.

| Frozen | Deaths known, s | 33 values read, s | Healthy nodes lost |
|---|---|---|---|
| A quarter of 16,120 x 8, three seeds | 5.95, 7.61, 7.25 (0.4.0 on other VMs: 29.5, 34.5) | 11.9, 12.9, 12.5 | 0 |
| Three quarters of 1,984 x 64 | 4.64 | 6.97 | 0 |

The second run opened 118,000 connections in all, against 341,000. The root declared the deaths 4.6 s after the freeze. It then still made a view every 0.2 s, for the nodes of a few slow VMs whose ranks were reading.

`sparse` took 4.53, 4.57 and 4.59 s, alternating with 4.78, 4.24 and 4.71 s of 0.4.0. Open MPI's `MPI_Init` took 16.1 s against 18.3, and 0.4.0's `collect` 13.3 s.
The table has the median launch. Shares are ranks / daemons / network / stolen / idle, in percent. "Ranks" includes the hypervisor's kernel threads, about 5 points when idle and 8 in the gets. No machine waited for a disk.

| Phase | Half, s | 90% | Last | The first 90% | They waited for | The last 10% |
|---|---|---|---|---|---|---|
| **`sparse`:** first rank started | 1.01 | 1.02 | 1.04 | 4 / 6 / 2 / 2 / 85 | their spawn, the commit (0.79 s), the vote | 4 / 5 / 2 / 2 / 87 |
| Fence entered | 1.40 | 1.56 | 2.57 | 68 / 21 / 4 / 2 / 5 | | 59 / 22 / 9 / 8 / 3; the last is the launch host, which received 191 MB meanwhile |
| Fence returned | 3.21 | 3.23 | 3.30 | 7 / 4 / 5 / 2 / 82 | the launch host's CPUs | 7 / 5 / 5 / 8 / 75 |
| Values verified | 3.78 | 3.96 | 4.57 | 30 / 25 / 14 / 3 / 28 | fetches: 11.5 ms, the slowest 1% over 76 ms | 27 / 23 / 13 / 19 / 17 |
| **130 scattered reads:** verified | 7.62 | 8.54 | 11.88 | 29 / 25 / 14 / 4 / 28 | fetches: 27 ms, 126 ms | 29 / 24 / 13 / 14 / 20 |
| **1,000 scattered reads:** verified | 12.02 | 13.27 | 21.48 | 17 / 57 / 12 / 8 / 6 | the sample (1.1 s) | 19 / 57 / 10 / 10 / 4 |
| **16 chains of 2,000 reads:** verified | 3.85 | 4.16 | 7.68 | 29 / 25 / 15 / 5 / 27 | | 21 / 21 / 17 / 6 / 34 |

**Why the last were last.** The review's guess was that slow machines split their batches and hedge. They do neither. With 130 reads:

| VM | Seconds | Core-seconds: ranks, daemons, network | Stolen | Packets | Request frames | Hedges | Records served |
|---|---|---|---|---|---|---|---|
| The median | 4.56 | 2.84, 2.40, 1.18 | 0.56 | 17,017 | 3,414 | 0 | 58,779 |
| The last | 8.80 | 2.53, 3.04, 1.27 | **8.98** | 12,827 | 4,252 | 0 | 12,247 |

The last VM does the same work with fewer packets, and its neighbours already avoid it. The hypervisor takes half of its time. That share was a quarter during a collection, in which its CPUs never halt.
The same few VMs were last in almost every launch.

A miss took 84 us: 25 in the rank, 38 in the daemons, half of that in the gateway, and 21 in the tunnel, which costs about 75 us per packet. The daemons' profile is flat: copies have 10%, AES-GCM 8%, and no other function over 2%.
A table costs a VM 9.5 core-seconds in its daemons, 4.2 of them for first touches. One node pulled the table at 80 MB/s on every VM, with its CPUs 43% idle, which I blamed on its window of 1 MiB.

### Mistakes

- The first three mass failures lacked the path of `libbanyan`, which cost 25 s of the cluster.
- The patched build read its switches from the wrong environment, so all its variants ran the defaults. I had only checked that it ran.

## Second set: the questions

The same rig must answer:

1. Do more holders, other batch rules or an earlier avoidance of slow holders shorten the gets of `sparse`?
2. Does [the table on the gateway](read-patterns.md) keep every read pattern near `collect`, and which window suits it?
3. Which window and priority fill the backup's link?
4. With 32 nodes per machine, as on the full rig, is one gateway faster than four?

### Results

Two starts failed for lack of machines. The third set had all 250, and `floor-probe`'s limit was 1.17 s. The build had the changes of [read patterns](read-patterns.md) and of [the backup's upload](backup-upload.md), and counters.

`sparse` took **3.73, 3.52 and 4.01 s**, alternating with 3.81, 3.90 and 4.64 s of 0.4.0, after 4 s of idle time each. Two earlier pairs gave 3.92 and 3.95 against 3.79 and 4.14. That is 1.05 times as fast, where the goal was 1.7,
and 2.2 times the limit of 1.7 s. The fence returned after 2.3 to 2.5 s instead of 2.6 to 3.3. Open MPI's `MPI_Init` took 17.8 s against 18.4.

| Phase | Half, s | 90% | Last | The first 90% | They waited for | The last 10% |
|---|---|---|---|---|---|---|
| First rank started | 0.93 | 0.95 | 0.96 | 4 / 6 / 2 / 1 / 86 | their spawn, the commit (0.74 s), the vote | 4 / 6 / 2 / 2 / 86 |
| Fence entered | 1.30 | 1.50 | 1.83 | 67 / 20 / 5 / 2 / 6 | | 59 / 21 / 9 / 9 / 2 |
| Fence returned | 2.27 | 2.28 | 2.92 | 9 / 7 / 6 / 2 / 77 | the launch host's CPUs | 8 / 7 / 6 / 8 / 70 |
| Values verified | 2.78 | 2.97 | 3.73 | 30 / 25 / 14 / 2 / 29 | fetches: 9.4 ms, the slowest 1% over 76 ms | 26 / 25 / 13 / 19 / 17 |

None of these variants shortened the gets, so none was kept. [The patch](not-landed/stream-switches.patch) has them.

| Variant, two launches | The median machine's gets, s | The launch, s |
|---|---|---|
| None | 0.53, 0.52 | 3.92, 3.95 |
| 32 holders | 0.52, 0.49 | 4.10, 3.67 |
| 64 holders, so 3 peers instead of 15 | 0.50, 0.46 | 3.82, 4.30 |
| Batch timeouts four times as long | 0.70, 0.71 | 4.25, 3.98 |
| Batches due at 90 and 95% instead of 66 and 75 | 0.56, 0.55 | 4.07, 4.22 |
| Requests due at 35% | 0.53, 0.51 | 4.22, 3.89 |
| Slow holders avoided sooner | 0.52, 0.52 | 4.17, 3.78 |

One change did pay, at 8,000 x 64 with 32 nodes per VM and a launch host of its own. One launch each:

| Gateways per VM | Holders | Packets per VM in the gets | The gets of the median and the last VM, s | The launch, s |
|---|---|---|---|---|
| 4, so two hops | 16 | 29,063 | 4.28, 8.76 | 17.2 |
| **1 (kept)** | 16 | 5,762 | 2.08, 4.82 | 14.2 |
| 1 | 32 | 3,462 | 1.88, 5.27 | 15.7 |
| 4, with one hop | 64 | 14,917 | 2.69, 11.78 | 29.6 |

Other libraries, one launch each: Open MPI with libpmix's client took 7.8 s at 2,000 x 16, and was not done after 70 s at 2,000 x 64. MPICH 5 with its default UCX took 5.0 s for 250 ranks and 27.3 s for 1,000, one per node,
and was not done after 64 s for 2,000.

### What stands in the way of `sparse`

| Of the 3.7 s | Cause | Measurement |
|---|---|---|
| 0.93 s until the first rank | 0.55 s of spawns. [Two designs](first-rank.md#removed-again) for the rest were removed again | 86% idle |
| 1.3 s until the fence returns | The launch host's two cores start 512 ranks and receive 262 MB | It is never idle in that time; plain TCP alone needs 1.1 s there |
| 0.5 s of gets | 17 dependent misses per rank, at 84 us of CPU time each | The variants above |
| 0.9 s of tail | The hypervisor takes up to 60% of the last VM's time | Its own CPU time equals the median's |

The goal is 2.3 s on these VMs, which is when the fence returns. So it needs a fence that returns before its copy is complete, which would weaken the promise.

## The full rig: the questions

One gateway per machine has halved the gets at 8,000 x 64 on the work rig, which has twice the target's load per core and half of its machines. Do five launches of 16,000 x 64 with bad hosts and pauses now stay
within 20 s, and what does the release take on the same VMs? Does every survivor of a frozen quarter of them know the deaths within 10 s?

### Results

489 four-core VMs and an 8-core launch host, with e1b833cc. In order: 22.1, 19.5, 19.6, 19.4 and 20.6 s, and after the first of them **21.1 s for 0.4.0**. So the worst of five, which was the VMs' first launch, misses the 20 s,
and these VMs are faster than those on which 0.4.0 took 26 to 31 s. `floor-probe` gave 2.6 s. With the 3 s of the slowest host and 7.5 s for the backup's copy, the limit remains 11.2 s.

| Phase | Half, s | 90% | Last | The first 90% | They waited for | The last 10% |
|---|---|---|---|---|---|---|
| **19.6 s:** first rank started | 4.35 | 4.37 | 4.43 | 1 / 4 / 1 / 3 / 91 | slow hosts (3.6 s), the vote | 1 / 4 / 1 / 6 / 87 |
| Fence entered | 5.18 | 7.59 | 9.51 | 60 / 20 / 2 / 7 / 11 | | 21 / 11 / 4 / 7 / 58, for paused daemons |
| Fence returned | 12.17 | 12.23 | 12.59 | 5 / 4 / 2 / 3 / 85 | the backup, at 270 MB/s | 6 / 7 / 3 / 22 / 62 |
| Values verified | 14.31 | 15.35 | 19.64 | 18 / 22 / 7 / 7 / 45 | fetches: 38 ms, the slowest 1% over 369 ms | 10 / 19 / 6 / 30 / 35 |
| **0.4.0:** fence returned | 12.89 | 12.98 | 13.87 | 5 / 4 / 2 / 3 / 86 | | 5 / 6 / 3 / 16 / 69 |
| Values verified | 15.47 | 16.65 | 21.13 | 20 / 32 / 15 / 9 / 25 | the same | 10 / 25 / 10 / 30 / 24 |

The gets took a VM 7,200 packets instead of 40,400, and its daemons and tunnel half the CPU time. But with four cores the one gateway's thread leaves them 45% idle, so the median VM gained only 0.4 s. That gateway has 132 MB instead of 60.
The backup's link was within 4% of plain TCP's rate. The last VMs took 7 s for their gets with either build, and lost two thirds of that time to the hypervisor; the floor probe's empty processes took one of them 1.96 s against a median of 0.42.
Once the spares' VM was next to last instead: its nodes belong to groups on other machines, so each miss has two remote hops.

With a quarter frozen, the 768,000 survivors knew the deaths after **6.93 s** (0.4.0 on other VMs: 11.5) and had read their 33 values after 17.2 s. No healthy node was lost.
