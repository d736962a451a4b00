# Moving a fence's data

## Problem

Every node needs the whole table, 262 MB at the target. In the first version's pipelined tree the
inner machines send it twice and the leaves not at all: in one 12 s launch the last machines to
finish were idle for 6 s.

Unless stated otherwise: 64 one-core virtual machines with 2 nodes of 64 ranks each, serial 50 ms
spawns, `table`, seconds until all ranks have verified. The machines differ in speed by up to a
factor of 2, and their network costs CPU time. Larger values give the full table, for which the
floor probe measured 6.31, 5.87 and 5.56 s.

## Shapes

Commit a2ffd80 has them all (`BANYAN_TUNE_SHAPE`), and 546dad1 removes the losers. Except for the
first row, all use the same offer and request protocol and differ only in the graph.

| Shape | 262 MB | 17 MB | 66 MB, one machine at 100 Mbit/s |
|---|---|---|---|
| Pipelined tree (`baseline`) | 15.70, 13.27, 11.97 | 1.90, 2.84 | 12.89, 11.94 |
| Funnel | | 7.12, 7.40 | |
| Tree | 9.81, 10.85, 11.38 | 2.27, 1.87 | |
| Ring | 6.77, 7.05, 7.18 | 1.98, 1.94 | 6.41, 6.15 |
| **Neighbours at distances of 4^k** | 6.04, 5.83, 6.12 | 1.91, 1.52 | 7.32, 7.34; later 6.43, 6.42 |

The baseline also lacks the cipher and copy changes below. In the last column the slow machine needs
5.2 s just to receive. All others were done after about 2.3 s with 4^k, 3.2 to 4.3 s in the ring,
and 12 s in the baseline.

Wrong guess: that an overdue request means a slow holder. The slow machine found all its holders
overdue and received 78 MB. A node now blames no holder while it receives at over a quarter of its
peak rate, which gave the later figures.

Small contributions are still pushed along the tree: 2,000 x 1 on one 32-core machine takes 2.98 and
2.39 s so, and 6.19 and 4.92 s when they are pulled.

## Single changes

Medians of three alternating launches; differences below 0.3 s are noise.

| Variant | Time |
|---|---|
| Pull | 6.80 |
| Plus AES-GCM with VAES (range 6.04 to 7.21, so not conclusive) | 6.46 |
| Plus `memcpy` for a `std::ranges::copy` that compiled to a byte loop, and unrelated start-up changes | **6.04** |
| That, without preferring the holders that are furthest ahead | 6.91 |
| That, with half the windows | 6.19 |
| That, with distances of 2^k or 8^k | 6.01, 6.08 |

## Huge pages

`MADV_COLLAPSE` gives a memfd huge pages without a system setting. For 256 MiB, a reader's faults fell
from about 50 ms to 3 ms and freeing from 150 ms to under 10 ms. Writing took 146 ms once and 857 to
1,290 ms otherwise, against 290 ms, probably because the hypervisor reclaims large free blocks. So a
segment uses huge pages only while each stays within a budget of CPU time, 1 ms in this table.

| | Never | Always | While cheap |
|---|---|---|---|
| 64 machines | 6.57, 6.24, 6.25 | 7.87, 7.68, 8.34 | |
| 64 machines, at a2ffd80 | 6.70, 5.88, 5.76 | | 5.54, 5.66, 5.45 |
| One machine, 256 x 64, `sparse` | 3.01, 2.94 | 3.01, 2.43 | 2.44, 2.50, 2.58, 2.59 |
| One machine, 2,000 x 1, `sparse` | 2.22, 2.51 | 3.73, 4.31 | 3.89, failed |

In the last row the machine was 45% idle, probably on a system-wide lock in each collapse, so tables
under 8 MiB keep small pages. table-cost.md explains the failed launch.

`all` on the 64 machines took 14.9 to 16.2 s, with 8,192 values of 32,000 bytes.

### Memory that the hypervisor has reclaimed

CPU time to allocate 2 MiB of a memfd, on a busy 32-core virtual machine. Both kinds of page have two
distinct costs; the higher one is attributed to faults in the host.

| | Backed by the host | Reclaimed |
|---|---|---|
| One huge page | 0.8 to 0.9 ms | 9 to 11 ms |
| 512 small pages | 2.0 to 2.6 ms, and 0.7 ms to free | 9.7 ms in the worst 256 MiB |

The 1 ms budget was therefore a third of the break-even point, and a slightly slower machine would have
exceeded it. It is now 2 ms. The gain of that change in a whole launch is not measured.

A trace of one of the 250 machines below shows its tables growing by 65 MB per 0.2 s on two busy cores,
after all data had arrived, and by up to 260 MB at other times. The slow rate is 13 ms per 2 MiB, so
host faults are probably the largest cost of that fence. The floor probe also writes fresh memory.

Not kept: choosing the page size per extent from moving averages of both costs, with batches that
grow from 1 to 4 to 16. Whole command, seconds, one quiet machine. "Untouched" runs followed writes to a
tmpfs that used up the memory of the earlier runs.

| | 1 ms budget | Moving averages | Small pages |
|---|---|---|---|
| 2 x 64 on one core, 128 MB, `table` | 0.80, 0.75 | 0.76, 0.75 | 0.91, 0.86 |
| That, untouched | 2.33, 2.22, 2.05 | 2.15, 2.37, 2.04 | |
| 64 x 64 | 0.54, 0.54 | 0.55, 0.57 | 0.58, 0.59 |
| 256 x 64 | 3.78, 4.21 | 4.71, 3.61 | 4.43, 4.21 |
| That, untouched | 5.96 | 6.01 | 6.83 |

### Other ways to fill small pages

CPU time for 256 MiB in writes of 128 KiB, four runs each:

| Method | Time |
|---|---|
| **`fallocate` and `MADV_POPULATE_WRITE` per 2 MiB** | 199 to 258 ms |
| The same per write | 214 to 245 ms |
| Only `MADV_POPULATE_WRITE` | 274 to 285 ms |
| `pwrite` and `MADV_POPULATE_READ` | 196 to 235 ms |
| `UFFDIO_COPY` | 155 to 170 ms |

The last would save 40 ms per node, too little for a second code path.

## Collecting pushed slices

A delay of 5 ms before each send, to form larger frames, left 2,000 x 1 on one machine unchanged:
4.00 and 3.51 s, against 3.82 and 3.67 s. Not kept.

## 2,000 x 64 on 250 two-core machines

Commit 546dad1. The floor was 13.78, 9.18 and 8.48 s, and the median launch floor 1.00 s.

| | Launches | Failed |
|---|---|---|
| `baseline`, `sparse` | 25.49, 24.27, 24.13 | 0 of 3 |
| `sparse` | 12.41, 12.29 | 3 of 5 |
| `table` | 14.09 | 4 of 5 |
| `stream`, `sparse` | 6.44, 5.66, 5.20 | 0 of 3 |
| `stream`, `table` | 27.02 | 0 of 1 |

All failures came after 1.02 s, before any transfer: that commit's launcher had no handler for the
status frame that the root sends when the tree takes over a second.

The goal of 1.25 times the floor is missed: `sparse` is at 1.35 and `table` at 1.53. The last rank
entered the fence at 4.2 s, the fence took a further 7.8 to 8.9 s, and the reads 0.3 and 0.9 s. The
root used 8.9 MB of memory and 0.6 MB of traffic; the largest daemon used 279 MB and received 270 MB.

Not tried: faulting memory in ahead of the transfer, and a 10 Gbit/s network.
