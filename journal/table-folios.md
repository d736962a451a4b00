# Small folios, preallocation and the daemon's peak memory

Linux 6.18 on 32-core VMs, with the jobs of `bench/compare_peers.py`. The "shared" VM ran other work, and returns
free blocks of 2 MiB to its host, so that a huge page takes about 6.6 ms instead of 0.2 ms. The "quiet" VM keeps its memory.

## Profile

CPU seconds from `perf record -a` on the shared VM. All columns but the first include the folios below, and none the later speed changes.

| | 256 x 64, c496fe2 | 256 x 64, with folios | 2,000 x 1 | 2,000 x 4 | 16 x 64, 262 MB |
|---|---|---|---|---|---|
| Allocating the store | 12.2 | 5.4 | 27.9 | 50.5 | 1.2 |
| `munmap` and `close`, mostly of the store | 6.1 | 2.3 | 2.0 | 8.2 | 0.2 |
| `send`, `recv`, `epoll_wait` | 7.5 | 7.9 | 9.0 | 110 | 1.8 |
| The event loop in user space | 11.1 | 11.3 | 17.2 | 153 | 2.4 |
| Of that: AES-GCM, `memmove`, the rest of OpenSSL, `malloc` | 1.7, 1.8, 1.8, 1.5 | | 1.8, 1.7, 3.5, 3.2 | 12, 10, 25, 27 | 0.7, 0.7, 0.3, 0.2 |
| The ranks' processes | 40.4 | 37.4 | 3.5 | 20.6 | 2.8 |

At 256 x 64 the ranks spend 6 s of their `mmap` calls on the lock of a file that all of them map, and 4.7 s in the
loader's `CPUID` instructions. At 2,000 x 4 the ranks start over 2 to 7 s while the daemons already pull, so blocks of
8 KB travel in small frames with cold caches. tls-records.md continues with the event loop.

## The 256 KiB folios did not exist

table-cost.md selected them through the size of an advised range, on a newer kernel. On 6.18 the counter
`hugepages-256kB/stats/shmem_alloc` stayed at 0: a fault on tmpfs takes a huge page or a single page, and only
`fallocate` and `write` take the sizes between. Milliseconds for 256 MiB in a test program, three runs:

| Method | Allocate | Free |
|---|---|---|
| Advised ranges of 256 KiB, which gave single pages | 273, 256, 281 | 77, 82, 85 |
| Huge pages; the host had kept them in the second run | 899, 23, 870 | 1.5, 1.4, 1.3 |
| `huge=within_size`, and the file grows by 256 KiB | 41, 39, 38 | 4.6, 7.5, 4.7 |
| `huge=always`: one page per 256 KiB, then `fallocate` | 67, 69, 75 | 17, 19, 26 |
| Likewise per 512 KiB | 50, 64, 54 | 11, 13, 12 |
| **Likewise per 2 MiB, which gives ten folios** | 36, 35, 40 | 5.1, 5.1, 5.9 |

A growing file does not suit the store, whose hash tables start at its end. The chosen method ran only on 6.18.

## Nodes with few ranks start with small folios

A table of two extents paid for two slow huge pages before the policy gave up. Up to four readers save little by huge
pages, so such a node tries them only after 32 MiB, or as soon as small folios are slow. With 64 ranks the order is
unchanged, because each rank takes up to 32 faults in an extent of small folios.

## Results

Shared VM, alternating, with a pause of 4 s before each launch. The load average was 160 to 560, mostly from these jobs.

| Job | Change, cumulative | Whole command (s) | CPU time (s) |
|---|---|---|---|
| 2,000 x 1 | Before | 3.84, 3.03, 2.74, 2.97 | 127, 83, 72, 79 |
| | Folios | 3.77, 3.20, 2.52, 3.07 | 115, 87, 68, 87 |
| | **Small folios first** | 1.93, 1.95, 1.89, 1.97 | 56, 50, 53, 53 |
| 32 x 64, 262 MB, `table` | Before | 1.64, 1.84, 2.05 | 46, 46, 44 |
| | **Folios** | 0.89, 0.70, 0.86 | 19, 19, 19 |
| 256 x 64 | Before | 2.66, 3.20, 4.92, 3.75, 3.40 | 70, 73, 82, 76, 79 |
| | **Folios** | 4.54, 3.99, 3.52, 3.82, 3.79 | 65, 63, 66, 58, 68 |

At 256 x 64 the time until the last rank had verified did not change (2.27 and 2.30 s), and the whole command is
dominated by the exits (below); an earlier series gave 5.35 s before and 4.50 s after. On the quiet VM, where huge pages
are cheap, both changes made no difference: medians of 2.38 and 2.34 s at 256 x 64, and 2.27 and 2.28 s at 2,000 x 1.
On one-core VMs about nine tenths of the table are huge pages (table-allocation.md), so little gain is expected there.

## Peak memory

At 2,000 x 4 the median daemon used the 16 MB table plus 9.6 MiB, but the largest plus 24.5 MiB. The difference was all
in the store. A node that entered late preallocated a whole table beyond the blocks that it held already. The same
happened after a late transfer request, limited by the 72 bytes per record that the limit charges for the index: up to
9 MB at 2,000 x 64. That is the probable cause of the 278 to 285 MB measured there.

| 2,000 x 4, MiB above the table | Median daemon | Largest daemon |
|---|---|---|
| Before, three runs | 9.6 | 24.2, 24.5, 24.3 |
| **Preallocation subtracts the blocks that have begun to arrive** | 9.6 | 11.0 |
| Plus tls-records.md (not kept), which frees each link's libssl state | 9.4 | 10.4 |

The first suspects, TLS buffers and the per-owner tables, were wrong: all anonymous memory is 1.8 to 2.8 MiB.

| Part, MiB | Measured | Extrapolated to 2,000 x 64 |
|---|---|---|
| The executable, shared with other processes | 7.1 | 7.1; 9.8 if all of it is mapped |
| Heap and stacks | 1.8 to 2.8 at 2,000 x 4; 63 more ranks add about 0.3 | 2.1 to 3.1 |
| Record headers, keys and the directory, 32 bytes per rank | 0.5 at 256 x 64 | 3.9 |
| The unused part of the last huge page | 0 or 1.8 at 256 x 64 | 0 to 1.2 |
| Total | 10.8 at 32 x 64 with 262 MB | 13.1 to 15.3; up to 18 |

So the goal of 16 MiB is likely met unless the whole executable is mapped. That has not been measured at full scale.

## What gained nothing

256 x 4 with a 33 MB table, shared VM, median CPU seconds of 7 or 11 alternating runs:

| Attempt | Without | With |
|---|---|---|
| Link-time optimization, which also removes 1.0 MiB of the executable | 21.2 | 21.7 |
| No idle iterations between a link's buffers, which cause most of a daemon's 2,500 empty `epoll_wait` calls | 20.2 | 20.4 |
| Mesh acknowledgements after 2 MiB instead of 256 KiB | 20.2 | 20.0 |

## The exits of 16,384 ranks on one kernel

On the shared VM, 256 x 64 spends up to 3 s after its last fence with 1.5 CPUs busy. The samples show exiting ranks that
sleep on the mapping lock of a shared file and wake each other one at a time, so each exit waits for a halted virtual CPU.
The quiet VM usually takes 0.3 s. A real node has 64 such ranks, so nothing was changed.
