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
