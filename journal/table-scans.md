# Reading the whole table

## Problem

At 2,000 x 64 on 1,000 one-core VMs the reads of `all` took 20 s: 150 ms per rank for 128,000 gets. Smaller jobs
do not reproduce that, so `store-reads` builds two stores of the full size on one machine and forks their 128 readers.

## Profile

Milliseconds for one reader in a prototype of that program, on a typical and on the slowest of 16 one-core VMs:

| | Typical | Slowest |
|---|---|---|
| 256 KiB folios (1,026 faults), as in most of a real table then | 26 | 58 |
| That, per reader with 16 at once | 40 | 81 |
| Of that: the faults, and the exit | 6, 2 | 6, 3 |
| Huge pages (138 faults), per reader with 16 at once | 27 | 47 |
| That, prefetching the whole value two ranks ahead | 16 | 24 |
| Only the lookups, with huge pages | 3 | 5 |
| Lookups and verification of cached values | 8 | 7 |

The index was a wrong suspect. The verifier waits for memory at each value, and prefetching only a value's first
1 to 16 cache lines gains nothing. None of these VMs took 150 ms. The probable cause at 1,000 VMs is that many
of them share a host's memory bandwidth; that was not measured.

## Design

- Huge pages for nearly the whole table: table-allocation.md.
- A thread that reads ranks at a constant stride prefetches the value two strides ahead.
- Not kept: ranks that share a CPU yield it after every 2 MiB of such a scan. They then stay within one window of each
  other, and only the first reads it from memory. Without that they drift apart by tens of MB.

The benchmark's verifier is unchanged.

A 32-core VM, one store and 64 readers pinned to each core, all at once; seconds for the median and the slowest
core, without prefetching:

| No yield | Every 512 KiB | 1 MiB | **2 MiB** |
|---|---|---|---|
| 2.09, 2.71; 2.06, 3.18 | 1.52, 1.81 | 1.35, 1.76 | 1.09, 1.43 |

A window that fits the second-level cache loses, because a context switch costs over 10 us there. Yielding after
a fixed time instead of a fixed size let the ranks drift apart by 60 MB. On 16 separate VMs, whose hosts had
bandwidth to spare, yielding changed nothing: 3.34 against 3.26 s, medians of 48 runs.

A yield to a rank that computes forfeits the reader's share of the CPU, so two slow yields suspend yielding for
1 GiB. Four readers beside six spinning processes took 0.28 s without yields, 0.39 s with them and that guard,
and 0.40 s without the guard (medians of 16 VMs). So on this kernel the loss is small and the guard shows no gain. It
stays as a bound for schedulers on which a yield forfeits more.

Eight readers on one core of the busy 32-core VM, seconds, five alternating runs:

| Prefetch | Runs | Median |
|---|---|---|
| None | 0.45, 0.39, 0.39, 0.40, 0.39 | 0.39 |
| **Through a full lookup of the later rank** | 0.21, 0.20, 0.21, 0.20, 0.27 | 0.21 |
| From its directory word, which works only for ranks with one key | 0.20, 0.19, 0.18, 0.18, 0.26 | 0.19 |

The first version was 10% slower than no prefetch: GCC 12 had deleted the loop, because it has no side effect.

## Result

`store-reads` on 32 one-core VMs at once, three alternating rounds, seconds:

| Change, cumulative | Median of 96 runs | Slowest VM of each round |
|---|---|---|
| Before | 3.48 | 5.70, 5.59, 6.97 |
| Page size | 3.53 | 6.06, 6.41, 5.57 |
| Prefetch | 2.81 | 4.74, 4.36, 4.82 |
| **Yield** | 3.07 | 4.35, 5.74, 5.25 |

The page size shows no gain here. In real launches of `all` on 16 VMs it shortened the reads from 5.7 and 6.2 s to
4.7 and 4.2 s, and the exit from 1.4 and 1.0 s to 0.7 and 0.5 s. The reads of `table` take 0.09 s with and without
the last two changes.

Yielding is a trade-off. It costs 9% on these VMs, and it halved the time in the one run in which all cores of a
machine scanned. Commit 3ddcec5 has it. It was removed: it acts only with two or more ranks per CPU, which a
production node does not have, and the measurements on separate VMs were against it. Its effect on 1,000 VMs is unknown.
