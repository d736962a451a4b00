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
A table costs a VM 9.5 core-seconds in its daemons, 4.2 of them for first touches. One node pulled the table at 80 MB/s on every VM, with its CPUs 43% idle, so its window of 1 MiB was the limit.

### Mistakes

- The first three mass failures lacked the path of `libbanyan`, which cost 25 s of the cluster.
- The patched build read its switches from the wrong environment, so all its variants ran the defaults. I had only checked that it ran.

## Second set: the questions

The same rig must answer:

1. Do more holders, other batch rules or an earlier avoidance of slow holders shorten the gets of `sparse`?
2. Does [the table on the gateway](read-patterns.md) keep every read pattern near `collect`, and which window suits it?
3. Which window and priority fill the backup's link?
4. With 32 nodes per machine, as on the full rig, is one gateway faster than four?

## The full rig: the questions

One gateway per machine has halved the gets at 8,000 x 64 on the work rig, which has twice the target's load per core and half of its machines. Do five launches of 16,000 x 64 with bad hosts and pauses now stay
within 20 s, and what does the release take on the same VMs? Does every survivor of a frozen quarter of them know the deaths within 10 s?
