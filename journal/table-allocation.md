# When and how the table is allocated

## Problem

On one-core VMs the fence is 7 s of a 9 s launch. Unless stated otherwise: 16 such VMs with 2 nodes of 64
ranks each, values of 128,000 bytes for a table of 262 MB, `table`, seconds until all ranks have verified.

## Profile

Seconds in one launch before these changes. Steal time is from `/proc/stat`, and the rest from `perf`.

| | Slowest VM | Median VM |
|---|---|---|
| Duration of the transfer | 6.6 | 6.1 |
| Clearing new pages, which includes the host's first touch | 2.46 | 2.11 |
| Other allocation | 0.27 | 0.25 |
| The daemons' other work | 1.13 | 1.08 |
| Of that: `memmove`, AES-GCM | 0.15, 0.11 | 0.12, 0.12 |
| The network's tunnel and its kernel worker | 1.12 | 0.96 |
| Steal | 1.19 | 1.19 |
| Idle | 0.14 | 0.06 |
| MB sent to other VMs | 85 | 293 |

Two guesses were wrong. The slowest VM does not lose its time by serving others, and copies do not matter:
decrypting straight into the store could save only a part of 0.15 s. Every VM is busy, and about 4.5 s are
first touches, the tunnel and steal, which follow from the bytes stored and received. What remains is
the idle time before and during the transfer, and the bookkeeping of small folios.

## Changes

**Page size.** One slow huge page used to select 256 KiB folios for the whole table, so a VM had 4 to 41 MB of
its 524 MB in huge pages. But small folios are cheaper only while they come from fragments that the host still
backs, about 30 MB. Now a small extent that is about as slow restores huge pages, and they are also retried with
exponential backoff. 455 to 500 MB are then huge. The gain is in the reads (table-scans.md).

**Preallocation.** A node allocates the table from its own entry on, one extent per pass of the event loop. It
assumes that all nodes put as much as it does. Until the root sends the table's size, that is capped at 64 MiB,
which is also the most that it can waste. A background thread was not built: at idle priority it could hold the
daemon's memory map lock while ranks spin.

With 3 s between alternating launches:

| Change, cumulative | Launches | Median |
|---|---|---|
| Before | 7.04, 6.28, 6.26 | 6.28 |
| Page size | 6.40, 6.11, 6.29 | 6.29 |
| **Preallocation** | 5.98, 5.59, 5.64 | 5.64 |
| That, sparing holders that lag by 5% while others are serving (not kept) | 5.05, 5.94, 5.47 | 5.47 |
| Or windows of 4 MiB (not kept) | 6.20, 5.87, 5.87 | 5.87 |

On other VMs, with 3.5 s:

| Variant | Launches | Median |
|---|---|---|
| **Both changes** | 5.97, 6.28, 6.04, 6.15, 5.96 | 6.04 |
| Preallocation only once all nodes have entered | 6.33, 6.42, 6.16, 6.36, 6.12 | 6.33 |
| Sparing holders that lag | 6.23, 5.91, 6.36, 6.13, 6.08 | 6.13 |
| That, with windows of 2 and 3 MiB | 6.35, 6.10, 6.25, 6.33, 6.06 | 6.25 |

## The pause between launches matters

These guests return free memory to the host after 2 s. A launch that directly follows another one can allocate
its table before that, at a tenth of the cost, and preallocation makes that far more likely. That gain is real
only for jobs in quick succession, so a comparison must state the pause (`bench/wireup.py --pause`).

## Result

32 one-core VMs with values of 64,000 bytes, alternating. "Without" is 5a7e284 with the changes of this entry and
of table-scans.md reverted.

| Case | Without | 5a7e284 | Medians |
|---|---|---|---|
| `table`, 6 s pause | 6.95, 6.74, 6.79, 7.10 | 6.57, 6.51, 6.39, 6.10 | 6.87, 6.45 |
| `table`, no pause | 5.99, 5.91, 5.94, 6.05 | 4.96, 4.69, 4.74, 4.65 | 5.96, 4.71 |
| `all`, 6 s pause | 12.26, 13.34, 13.09 | 12.30, 11.56, 11.41 | 13.09, 11.56 |
| That, whole command | 13.76, 14.78, 14.73 | 12.82, 12.17, 12.02 | 14.73, 12.17 |

So an isolated launch gains 6%. The first touches are overlapped but not removed, because every node must hold
the table.

One 32-core machine has no idle time to fill. There 256 x 64 took 2.44, 2.11 and 1.98 s before 2ab640f and 2.19,
2.07 and 1.87 s with it (`sparse`, medians of three, on a machine that sped up), and 2,000 x 1 took 2.38, 2.05 and
2.15 s against 1.89, 2.15 and 2.09 s.

The daemon's peak memory is unchanged: 274.8 MB on the 32 VMs, which is the table plus 12 MiB. In a local job,
7 MiB of a daemon's resident memory were pages of the executable.
