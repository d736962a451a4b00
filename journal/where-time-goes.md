# Where the time goes

## Question

Which phase and which resource limit the main job at 2,000 x 64, and why are the last machines last? One machine holds a fifth of those ranks, and has neither
a network nor machines of unequal speed, so the answer needs the work rig.

## Method

250 two-core VMs with 8 nodes each; the first also has the launcher, the root and the backup. [bench/timeline](../bench/timeline) samples each machine's CPU
time ten times a second and takes the phases from the ranks' own clocks, which agree within tens of milliseconds. A machine ends a phase with its last rank.
The shares are of each machine's own interval in the phase. "Ranks" includes some 5 points of background: the recorder (1) and the hypervisor's kernel threads.
No machine waited for a disk in any phase.

The **limit** is `floor-probe`'s, on the same VMs: 0.55 s for 11 doublings of 50 ms, plus the time in which the slowest machine starts 512 empty processes
while it receives, over plain TCP, exactly the values that they read. That is **1.64 s** for `sparse`; the median machine would need 0.85 s.

## Before the speed work (bcccb18c)

`sparse` took **16.3 s** by default, 10 times the limit (6355b8a3: 14.8 s). Streamed it took 6.7, 7.4 and 8.3 s (6355b8a3: 4.9 and 6.8).
The table has the default launch and the 6.7 s one. Shares are ranks / daemons / network / stolen by the hypervisor / idle, in percent.

| Phase | Half, s | 90% | Last | The first 90% | They waited for | The last 10% |
|---|---|---|---|---|---|---|
| **Default:** first rank started | 1.60 | 1.63 | 1.85 | 4 / 5 / 4 / 6 / 82 | their spawn, the commit (1.08 s), the vote (1.59 s) | 5 / 6 / 4 / 14 / 71 |
| Fence entered | 2.29 | 2.59 | 3.79 | 52 / 33 / 7 / 6 / 2 | | 40 / 36 / 7 / 16 / 1, for 1.8 times as long |
| Fence returned | 15.43 | 15.54 | 16.26 | 7 / 37 / 8 / 7 / 41 | 271 MB each, and the slowest machine's | 7 / 40 / 8 / 14 / 31 |
| Values verified | 15.43 | 15.54 | 16.26 | a get takes 3 us, and the slowest 1% over 37 us | | |
| **Streamed:** first rank started | 1.38 | 1.40 | 1.47 | 5 / 6 / 5 / 7 / 78 | as above | 4 / 8 / 5 / 21 / 62 |
| Fence entered | 1.81 | 2.10 | 2.51 | 67 / 19 / 5 / 5 / 5 | | 49 / 18 / 8 / 23 / 2, for 2.0 times as long |
| Fence returned | 4.02 | 4.06 | 4.27 | 6 / 4 / 5 / 6 / 79 | the last entry, then the backup | 7 / 5 / 5 / 24 / 59 |
| Values verified | 4.98 | 5.35 | 6.69 | 20 / 35 / 12 / 8 / 25 | fetches: a get takes 2.9 ms, and the slowest 1% over 185 ms | 11 / 29 / 10 / 41 / 10, for 1.8 times as long |

**Why the last were last.** They are slower machines, with the same work and no fault: all received 12 MB in the gets. The last three lost 1.8 to 3.5 of their
4 to 5 core-seconds to the hypervisor and were idle for 0.3 at most; the median machine lost 0.05. A reader's work cannot move, so only less CPU time per get shortens that tail.

**What follows.**

- The default moves 271 MB to each machine for 12 MB of reads. It must stream.
- Until the first rank, machines are 80% idle for 0.85 s more than the spawns need. That is coordination.
- The backup lengthened the fence from 0.4 s to between 0.9 and 1.5 s. Its machine received the 262 MB mostly after its own ranks had entered, and was 78% busy or stolen meanwhile.
- The gets are CPU time, 47% of it in daemons and the network.

**At the limits.**

- 16,000 x 8, streamed, failed: the fence exceeded the store's limit, with 64 nodes sharing 8 GiB.
- Open MPI 4.1.4 was not done at 75 s. These VMs lacked Debian's `openmpi-mca-params.conf`, which was my mistake, so libfabric was loaded. On one VM, reading
  `/proc/kallsyms` for it and polling in `MPI_Init` were the two largest costs, and banyan's client had 0.13% of the samples.

## Between

Two further sets of VMs answered whether the streamed default holds at every density, and what the first changes gained. On the first (f5cf744a), 300 scattered reads were not done at 35 s
and 16,000 x 8 failed again. On the second (afc1518a), 200 reads took 1.35 times the old default. [default-fence.md](default-fence.md), [miss-cost.md](miss-cost.md), [bad-hosts.md](bad-hosts.md) and
[open-mpi-start.md](open-mpi-start.md) have the changes.

## After the speed work (67dd301b)

The questions: what are the ratios to 6355b8a3 on one set of VMs, do the survivors of a mass failure read every value by default, and what breaks at a million ranks? Four machines' records were lost,
so the rows cover 246.

`sparse` took 5.9, 6.5 and **6.1 s**, alternating with 17.1, 15.9 and 15.2 s of 6355b8a3. That is 2.6 times as fast, where the goal is 4, and **4.3 times the limit** of 1.42 s.
Open MPI's `MPI_Init` took **22.2 s** against 98.5. I measured no limit for it; the slowest machine was never idle until its fence, and its ranks had over 80% of its time.

| Phase | Half, s | 90% | Last | The first 90% | They waited for | The last 10% |
|---|---|---|---|---|---|---|
| **`sparse`:** first rank started | 1.41 | 1.43 | 1.51 | 5 / 5 / 4 / 8 / 78 | their spawn, the commit, the vote | 5 / 6 / 4 / 17 / 69 |
| Fence entered | 1.82 | 2.01 | 2.67 | 69 / 18 / 4 / 4 / 5 | | 51 / 17 / 6 / 24 / 2, for 2.0 times as long |
| Fence returned | 4.03 | 4.07 | 4.37 | 6 / 4 / 5 / 6 / 80 | the last entry, then the backup | 6 / 5 / 5 / 27 / 57 |
| Values verified | 4.82 | 5.33 | 6.11 | 22 / 24 / 13 / 12 / 29 | fetches: a get takes 11.5 ms, and the slowest 1% over 151 ms | 11 / 21 / 10 / 46 / 12, for 1.9 times as long |
| **150 scattered reads** (limit 3.1 s): verified | 9.32 | 12.01 | 20.26 | 25 / 24 / 13 / 11 / 26 | fetches: 32 ms, 185 ms | 18 / 21 / 10 / 39 / 12 |
| **`table`:** verified | 11.70 | 13.15 | 19.84 | 12 / 63 / 13 / 11 / 2 | | 12 / 59 / 10 / 18 / 1 |
| **Open MPI:** all in `main` | 6.49 | 8.18 | 15.01 | 88 / 6 / 2 / 4 / 0 | | 81 / 5 / 3 / 10 / 0 |
| `MPI_Init` returned | 21.67 | 21.78 | 22.16 | 34 / 2 / 2 / 5 / 56 | the slowest machine, in both fences | 47 / 3 / 3 / 13 / 33 |

The last machines are again the slow ones, with equal work. In Open MPI the last one needed 23 core-seconds for what took the median one 9.

### What stands in the way

| Of the 6.1 s | Cause | Measurement |
|---|---|---|
| 0.85 s beyond the spawns | Coordination before the first rank | 78% idle. The 0.3 to 0.45 s of the vote are the same without early links or a backup, and with radix 16 |
| 0.7 s of tail in the start | Slow machines | The floor probe's slowest machine has 0.56 s of it too |
| 1.3 s in the fence | The table passes the tunnel of a machine that also starts 512 ranks | With a launch host of its own the fence took 0.45 s. The launch still took 5.9 s, because its gets took 2.6 |
| 0.8 s of gets, and 1.3 s of their tail | Packets and wake-ups, of which slow machines pay two to four times the price | A round of misses takes 11.5 ms at a round trip of 2 ms; the last tenth loses 46% to the hypervisor |

Cheaper daemons did not help by themselves: their CPU time in the gets fell by 40% between two sets of VMs, and the median machine's gets only from 0.95 to 0.8 s. The number of dependent rounds and of wake-ups is unchanged.
No design for that was built.

### A mass failure

On another set of VMs, with 598230c1 and default options, a random 25, 75 and 90% of the daemons froze just after the fence. No healthy node was lost. All survivors knew the deaths at 4.8, 4.7 and 4.6 s, and had verified
33 values each, of live and dead owners, at 7.6, 7.7 and 7.5 s.

### At the limit: a million ranks on 250 VMs

16,000 x 64 has 2,048 ranks per core here, four times the target's load. The launcher, root and backup had an 8-core VM of their own. **Both launches failed** after about 33 s with "the root daemon was silent for 8 s".
The second was profiled.

- The ranks' start starves whole machines, their tunnels included. From 1 s on the root suspected thousands of nodes per second, and the first 34 were declared dead after 6 s. In all, about 3,900 died.
- The root made new views several times a second and bypassed hundreds of nodes in each second. Its event loop was 55% busy at 9 s and **saturated from 19 s on**.
- Its time went to work per direct session: the table of connections, `ReliableMesh::get_session`, `Connection::is_stalled` with `TCP_INFO`, and new memory for queued frames. The monitor thread stayed under 50%, and the backup was idle.

So a bypass still flattens the tree into the root, and each view costs work per child. That breaks the rule that suspicion creates no more load than the tree can carry. A second fixed parent,
or a bound on the root's children, is the next design. The simulator's 16,000-node cases have no such long, rolling starvation, and need one first.

## A million ranks on the full rig

16,000 x 8 passes on the work rig, with bad hosts too. Does 16,000 x 64 pass at the target's 512 ranks per core, and which phase limits it? The work rig cannot say: it has a quarter of the cores,
and too few machines to show the cost of first contacts, or of 2.1 GB into one backup.

At most 500 machines were available, so the rig was 489 four-core VMs with 33 nodes each (528 ranks per core, 137 spare nodes) and an 8-core launch host. The code is 5f8a7ff3. One launch each, with every value verified:
**17.5 s** without faults, and **20.4 s** with `--spawn-faults 48,48,320,3s`; no daemon was paused. 16,000 x 1 took 4.9 s. The launcher exited 3 to 4 s later.

I ran no floor probe. **An estimate of the limit is 3.5 s** without faults and 6.5 s with them: 0.7 s of spawns, 0.8 s in which the median machine started its ranks, 2 s for 136 MB of values per machine at 71 MB/s,
and 3 s for the slowest host that is kept. Any design with one complete copy on that host needs 7.5 s for it, which makes the limits 8.2 and 11.2 s.

| Phase | Half, s | 90% | Last | The first 90% | They waited for | The last 10% |
|---|---|---|---|---|---|---|
| **No faults:** first rank started | 2.10 | 2.12 | 2.16 | 2 / 7 / 2 / 3 / 87 | the commit (1.29 s), the vote | 1 / 9 / 2 / 13 / 75 |
| Fence entered | 3.43 | 3.84 | 8.63 | 72 / 20 / 2 / 2 / 3 | | 52 / 19 / 4 / 22 / 2; the last machine lost 68% to the hypervisor |
| Fence returned | 12.99 | 13.06 | 13.67 | 5 / 3 / 2 / 2 / 88 | **the backup** | 6 / 5 / 2 / 13 / 74 |
| Values verified | 15.24 | 15.80 | 17.45 | 23 / 38 / 13 / 7 / 18 | fetches: 38 ms, the slowest 1% over 302 ms | 10 / 35 / 10 / 35 / 9 |
| **Bad hosts:** first rank started | 4.71 | 4.74 | 4.79 | 1 / 4 / 1 / 2 / 93 | slow hosts and spares (4.12 s), the vote | 1 / 4 / 1 / 5 / 89 |
| Fence entered | 5.51 | 5.75 | 6.48 | 71 / 19 / 3 / 2 / 4 | | 59 / 19 / 4 / 13 / 4 |
| Fence returned | 16.42 | 16.49 | 16.68 | 4 / 3 / 1 / 1 / 90 | **the backup** | 5 / 4 / 2 / 8 / 81 |
| Values verified | 18.39 | 18.84 | 20.39 | 24 / 39 / 14 / 6 / 18 | fetches: 38 ms, 252 ms | 15 / 35 / 11 / 24 / 14 |

Half of the time is the backup's, with every machine idle. Its one thread spent 6.6 s in the kernel's first touch of 2.1 GB, so I first blamed that. But its host received a flat 215 to 235 MB/s
in both launches, also in the second, where the thread was 35% busy. **The limit is the launch host's link**, which plain TCP filled with 280 MB/s.
The root sent 6 MB and used 29 MB of memory. One machine was suspected twice, for at most 0.6 s, and no node was lost. The bad hosts took 125 of the 137 spares, because 30 slow hosts were replaced too.

## After bounding the tree (30c9d49d)

The questions for the work rig: what do the changes since 5f8a7ff3 gain at 2,000 x 64 and 16,000 x 8, and with 2.1 GB for the backup? Does a mass failure still lose no healthy node, and does 16,000 x 64 now finish at 2,048 ranks per core?

250 two-core VMs; the launches of 16,000 nodes had an 8-core launch host of their own. This set of VMs was faster than the earlier ones. Seconds, in the order of the launches:

| Launch | 30c9d49d | 5f8a7ff3 | 6355b8a3 |
|---|---|---|---|
| `sparse`, 2,000 x 64, alternating | 5.7, 6.4, 3.8 | 7.4, 5.6, 4.1 | 12.2, 10.5, 10.6 |
| 150 scattered reads | 15.8 | | 13.0 |
| 1,000 scattered reads; `table`; 16 long chains | 13.6; 11.3; 10.5 | | |
| 16,000 x 8 | 6.6 | 8.1 | |
| 16,000 x 16 with bad hosts, and 0.5% of the daemons paused | 19.4 | | |
| 16,000 x 64, at 2,048 ranks per core | **45.9** | failed twice, on other VMs | |
| 16,000 x 8 with values of 16 KB | failed with status 1 | the same | |

At 2,000 x 64 the spread between launches exceeds any gain over 5f8a7ff3, and the median is only 1.9 times as fast as 6355b8a3. The two slow launches waited 2.2 s for the backup, whose two-core VM also starts 512 ranks, and the fast one 1.3 s.
I ran no floor probe on these VMs; on the last set the limit was 1.42 s. With 75% of the daemons frozen, the 32,000 survivors knew the deaths at 4.7 s and had read their values at 7.7 s.

| Phase | Half, s | 90% | Last | The first 90% | They waited for | The last 10% |
|---|---|---|---|---|---|---|
| **`sparse`, the median launch:** first rank started | 1.22 | 1.23 | 1.27 | 3 / 5 / 2 / 2 / 89 | their spawn, the commit, the vote | 3 / 5 / 2 / 7 / 83 |
| Fence entered | 1.81 | 2.02 | 2.74 | 68 / 20 / 5 / 4 / 3 | | 61 / 19 / 7 / 10 / 2 |
| Fence returned | 4.03 | 4.04 | 4.09 | 6 / 4 / 4 / 2 / 83 | the last entry, then the backup | 8 / 5 / 5 / 11 / 71 |
| Values verified | 4.57 | 4.72 | 5.63 | 30 / 25 / 12 / 3 / 30 | fetches: 9.4 ms, the slowest 1% over 76 ms | 22 / 22 / 11 / 29 / 17 |
| **16,000 x 64:** first rank started | 2.43 | 2.46 | 2.57 | 5 / 20 / 5 / 4 / 65 | the same | 6 / 22 / 5 / 6 / 61 |
| Fence entered | 8.80 | 10.67 | 16.21 | 60 / 28 / 6 / 5 / 1 | | 52 / 28 / 9 / 10 / 1 |
| Fence returned | 18.27 | 18.74 | 22.49 | 20 / 14 / 7 / 3 / 57 | the last entry | 25 / 18 / 8 / 11 / 39 |
| Values verified | 38.89 | 42.19 | 45.80 | 28 / 36 / 16 / 10 / 10 | fetches: 151 ms, 4.0 s | 28 / 35 / 16 / 14 / 7 |

The overloaded launch lost no node. Its log has 167 suspicions and 4 bypasses, where the failed ones had thousands.

## Before the last use of the full rig

The questions for the work rig: do uploads in full packets raise the backup's rate above 220 MB/s, and why did 15,872 x 16 with bad hosts and pauses take three times as long as 16,000 x 8?
Network namespaces have no tunnel, and on one machine pauses add nothing after the last entry.

At 4,000 x 64, 6197e5e9 took 10.8 and 10.1 s, and 01a0e113 8.9 and 9.5 s. The median machine's gets took 1.8 s in all four, so the difference is the last machine's. The backup received 265 to 330 MB/s with both builds, and 3% fewer bytes with the new one.
So the 220 MB/s were gone before this change, or belonged to that launch host. With bad hosts, 15,872 x 16 took 20.0 s without pauses and 18.7 s with them: my suspicion of the pauses was wrong.
Its gets took twice as long as the same number on a quarter of the daemons.

## The release's figures

The questions for the work rig: what are the ratios to 32f29fb and 6355b8a3 on one set of VMs, and do 16,000 nodes survive pauses and a loss of a quarter with the last changes to the probes?
If so, for the full rig: do five launches of a million ranks with bad hosts and pauses stay within 20 s, now that the backup's link runs at 280 MB/s and not 220, and do the promises hold at that size?

Both ran b06b9cbd, and [performance.md](../docs/performance.md#launch-and-wireup) has the figures. Both sets of VMs were slow: 6355b8a3 took 20.9 s, where earlier sets gave 10.6 to 17.9.

### Mistakes

- I copied libpmix without its versioned file name, so the first three PMIx launches used libpmix's client. That is the figure for that client.
- The records of the two launch hosts exceeded the size limit of the copy, and I had released the VMs before I saw it. That lost the floor probe's result, the single launches' times, the mass failure's event logs and a third run's result.
- Open MPI ran once per release and not three times, because the mass failure below took its time.

### A million ranks

The five launches took 25.9 to 31.4 s. The table has the best and the worst; shares are as above.

| Phase | Half, s | 90% | Last | The first 90% | They waited for | The last 10% |
|---|---|---|---|---|---|---|
| **25.9 s:** first rank started | 4.80 | 4.84 | 5.18 | 2 / 5 / 1 / 4 / 89 | slow hosts (3.8 s), the vote | 1 / 6 / 1 / 12 / 80 |
| Fence entered | 6.36 | 8.53 | 11.12 | | the last ones for paused daemons | |
| Fence returned | 15.58 | 15.75 | 16.51 | 5 / 5 / 2 / 9 / 79 | the backup, at 210 to 270 MB/s | 5 / 7 / 3 / 24 / 61 |
| Values verified | 19.17 | 20.70 | 25.86 | 13 / 29 / 12 / 22 / 24 | fetches: 46 ms, the slowest 1% over 604 ms | 5 / 25 / 9 / 43 / 18 |
| **31.4 s:** first rank started | 5.15 | 5.17 | 5.42 | 1 / 4 / 1 / 4 / 90 | the same | 1 / 5 / 1 / 12 / 81 |
| Fence entered | 6.10 | 8.66 | 11.69 | | | |
| Fence returned | 21.89 | 22.05 | 23.05 | 5 / 4 / 2 / 5 / 84 | the backup, at 80 to 180 MB/s | 5 / 5 / 2 / 23 / 64 |
| Values verified | 24.91 | 26.92 | 31.38 | 16 / 29 / 13 / 15 / 27 | fetches: 46 ms, 503 ms | 6 / 23 / 9 / 38 / 24 |

The backup's rate followed the CPU time that the hypervisor took from its host, which grew from 10% in the first launch to 43% in the fourth. The pauses ended during the upload, as simulated.
The gets' tail was 10 to 12 s, against 4 s on the earlier set, where the first 90% lost 6% to the hypervisor and not 12 to 22%. I did not run the earlier build on these VMs, so a regression is not excluded;
the comparison at 4,000 x 64 above showed none on the median machine.

The design has two serial parts that one slow machine decides: the upload to one host, and the gets of the slowest VM. Several backups would divide the first, but only the launch host's loss ends a job anyway.

The report counted 2 resent frames in one of the five launches, and 33 in the launch with 5% of the daemons paused. 86f69589 has since removed one cause of needless resends; whether it was this one is unknown.

### A quarter of 16,000 nodes

| VMs | Daemons per core | Deaths known, s | Values read |
|---|---|---|---|
| 489, 16,000 x 64 | 8 | 11.5 | 23.4 |
| 250, 16,000 x 8 | 32 | 34.5, 29.5 | 38.3, 36.4 |

No healthy node was lost. On the 489 VMs the root declared all 4,000 deaths within 0.4 s of each other, about 4.5 s after the fence, so the rest is delivery. On the 250, the median machine was 80% idle before the declaration,
then 85% busy for 6 s, which is over 100 ms per daemon, and the slowest stayed saturated for 25 s while the hypervisor took over half of their time. The daemons opened 341,000 connections in the first run.
A worker's profile is flat: operations on `IndexSet` and decoding lead with 1 to 2% each. The root was 57% busy, a third of it in `IndexSet::operator-`; an intersection costs the size of its left operand, which for each answer is the set of all silent nodes.

My first guess was that the root's rounds had stretched. The load of the workers, which began on time, refutes that. The simulator passes this case because it does not count the time within handlers.
I built no fix. The leads are one view for a mass failure's deaths and bypasses, and views as differences.

## Later

[The speed of 0.5.0](speed-of-0.5.0.md) continues these tables.
