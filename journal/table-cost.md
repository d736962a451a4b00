# The CPU time of the table

## Problem

On one 32-core machine, 256 x 64 and 2,000 x 1 each copy 8.6 GB of table. With `true` as the rank they
took 1.1 and 1.2 s, and with the table 2.6 to 3.9 s and 3.7 s (startup-cost.md).

"Quiet" figures are from fresh 32-core VMs without AVX-512; each commit ran on another one. The others are from a
busy VM that returns free memory to its host.

## Roofline

Quiet, 256 x 64. Five times Hydra's speed is 1.85 s. `floor-probe` took 1.13 s to start the empty processes,
0.48 s to move the table over plain TCP and 0.25 s for the exits, so 1.87 s. That omits two mock logins
(0.1 s) and AES-GCM (6.1 s of CPU time, 0.19 s). banyan starts processes faster than the probe, but with
`true` plus the probe's transfer plus AES-GCM it would still take 1.8 s before a rank loads the library or reads.

## Memory

CPU seconds to fill and free the stores in a program that does nothing else; two or three runs, busy machine.

| Method | 2,000 x 4 MiB | 256 x 32 MiB | 1 x 256 MiB |
|---|---|---|---|
| 4 KiB pages: `fallocate`, populate, copy | 33.0, 28.9 | 33.3, 34.7 | 0.41 to 0.44 |
| 4 KiB pages: `pwrite`, never mapped | 29.6, 29.9 | 31.6, 33.5 | |
| `MADV_COLLAPSE` (kept for a memfd) | 17.6, 25.2 | 21.8, 22.6 | |
| **Private tmpfs with `huge=advise`** | 8.4, 4.0 | 2.4, 5.1 | |
| **That, created in a user namespace** | 7.9, 32.1 | 2.6, 2.6 | |
| That tmpfs, 64 KiB folios | | 15.8, 17.3 | 0.10 to 0.12 |
| **That tmpfs, 256 KiB folios** (when huge pages are slow) | | 4.6, 4.4 | 0.05 to 0.06 |
| Anonymous huge pages, which ranks cannot map | 3.7, 4.0; first run 80.9 | 11.6, 2.0 | |

The wrong guess was that zeroing and page tables matter: `pwrite` avoids both and gains nothing. The cost
is in the zone and LRU locks, per folio.

A fault allocates the largest folio that fits its VMA, so advising 256 KiB at a time selects that size. This
first had no effect: a file that is unlinked before `mmap` counts as anonymous shared memory.

Whole command in seconds, quiet, b1a5c7b:

| | tmpfs | tmpfs through a user namespace | memfd |
|---|---|---|---|
| 256 x 64 | 2.50, 2.51 | 2.51, 2.55 | 4.83, 2.54 |
| 2,000 x 1 | 2.36, 2.35 | 2.75, 2.72 | 3.12, 3.05 |

`compare_peers.py` runs every launcher with `CAP_SYS_ADMIN` in its namespaces, so it measures the first column.

Not kept; 256 x 64 on the busy machine, median of five or six alternating runs, before the 256 KiB folios:

| Page size | Time |
|---|---|
| Huge while within 2 ms each (kept) | 4.2 |
| The cheaper one by moving averages | 4.3 |
| Always huge | 5.6 |

## Frames

After the memory, most CPU time went to handling frames with cold caches. The last rank entered the fence a
second after the last one had started: daemons that were already pulling took the CPU from starting ranks,
so contributions arrived one by one, each with its own round of offers.

Quiet, 256 x 64, seconds:

| Change | Whole command | Last rank entered | CPU time of the daemons |
|---|---|---|---|
| Huge pages, dense per-owner tables, batched offers (3101e8b) | 3.26, 2.82, 2.96 | | 50.6 |
| Offers wait while requests are pending | 2.91, 3.12, 3.11 | 2.2 to 2.5 | |
| Plus: pulls wait for the node's own ranks (719d093) | 2.82, 2.71, 2.74 | 2.0 | 43.4 |
| That, without the ranks' nice increment (not kept) | 2.70, 2.62, 2.86 | 1.9 to 2.1 | 42.5 |
| Plus: pulls wait for all nodes, and 64 KiB buffers (3e3eaef) | 3.00, 3.14, 2.66, 2.36 | 1.1 to 1.7 | 37.7 |

The last row includes a faster rank start, and its machine sped up during the series; the CPU time is of the
last run. The nice increment was a wrong guess for the late ranks.

The wait costs a cluster up to 250 ms of overlap with a late node, and that node up to 1 s. Both
timeouts shrink with the table.

Dense per-owner tables and batched pushes were not timed by themselves. With both and a memfd, 2,000 x 1 takes
3.1 s instead of 3.7 s, which includes a faster daemon start.

These made no difference beyond the noise. Seconds from the last entry to the end of the fence, quiet:

| Variant of 3e3eaef | 256 x 64 | 2,000 x 1 |
|---|---|---|
| None | 1.03, 0.93, 0.88 | 0.91, 0.95 |
| One 256 KiB buffer per system call | 1.07, 0.98, 0.92 | 1.09 |
| Non-temporal stores into the segment | 0.97, 0.82, 0.84 | 0.94 |
| The AVX2 AES-GCM of intel-ipsec-mb | 0.97, 0.89, 0.82 | 0.98 |
| Reno instead of the system's BBR | 0.98, 0.91, 0.83 | 1.07 |
| Half the windows | 0.98, 0.88, 0.85 | 0.93 |

Nor did these variants of 47fd131. Whole command, quiet; 64 x 64 is the median of nine:

| | None | Distances of 8^k | 160 KiB slices | No malloc fastbins | Four times the offer delay |
|---|---|---|---|---|---|
| 64 x 64 | 0.492 | 0.491 | 0.489 | 0.497 | 0.491 |
| 256 x 64 | 2.34, 2.34 | 2.27, 2.30 | 2.29, 2.31 | 2.28, 2.30 | 2.28, 2.32 |

The comparison before the published one, at b1a5c7b, gave 2.9 times Hydra's speed at 64 x 64, 3.3 at
256 x 64 and 5.4 at 2,000 x 1.

Not built: a TLS record layer outside libssl. By the profile it would save 3 s of CPU time, or 0.1 s.

## What remains at 256 x 64

In the run of 2.36 s, the last rank enters at 1.10 s, the fence takes 0.81 s, the reads 0.10 s and the exit
0.35 s. CPU seconds:

| Ranks (loader, faults, exit) | AES-GCM | Copies in user space | `send` and `recv` | Zeroing | The daemons' other work |
|---|---|---|---|---|---|
| 27.3 | 6.1 | 4.0 | 8.2 | 1.4 | 18.0 |

## One-core VMs

64 VMs with 2 nodes of 64 ranks, a 262 MB table, `table`; seconds until all have verified, alternating:

| Build | Launches | Median | Last rank entered |
|---|---|---|---|
| 5ef6425, before these changes | 8.59, 6.79, 6.90, 7.21, 7.16 | 7.16 | 1.6 |
| All of them but the 256 KiB folios, and a faster rank start | 7.33, 6.26, 6.27, 6.67, 6.46 | 6.46 | 0.9 |
| Plus those folios (b1a5c7b) | 6.68, 6.51, 6.59, 6.51, 6.20 | 6.51 | 0.9 |
| 47fd131, with the egress limiter and other commits | 7.04, 6.74, 6.86, 7.00, 7.29 | 7.00 | 1.0 |

The folios only shortened the exit, from 0.47 to 0.31 s. In the last launch the largest daemon used 273.8 MB and the
root 8.5 MB. The suspected cause of the last row is that the limiter halved every write; it now does so only after
it has had to delay one.

In a profile on 32 VMs, before the folios, a launch of 7.1 s cost each VM 1.6 to 1.9 s for allocating the tables
(1.0 to 1.2 s of that in first touches), 1.2 s for the daemons' other work, 0.8 s in the network's tunnel and 1.3 s of
steal time. Reno, four times the windows and moving averages for the page size stayed within the noise there.
Always huge pages took 7.8 s and never 8.8 s, against 7.0 s (medians of three).

## Slow first runs

A VM's host backs a page at its first touch, and the guest sees that as time in the page-clearing routine. In
a fresh VM's first run of 256 x 64 (3.95 s) that routine took 17.8 s of CPU time, and in a later one 1.3 s. On
the busy machine it took up to 60 s. Three fresh VMs took 4.0 to 5.0 s for their first run. The earlier 15 and 18 s
did not recur; there the virtual CPUs also waited for the host.

After a tmpfs had taken the memory that was already backed, banyan took 6.29 s instead of 2.47 s, and Hydra 5
11.8 s instead of 9.3 s. `floor-probe`, first on a fresh VM after the build, took 2.41 s and then 2.06 s.

## The failed launch of 2,000 x 1

fence-data.md records one failure without a cause. At commit a2ffd80 of that series, 2 of 3 launches fail with
"the root daemon on launch-host sent a malformed frame". That matches its launcher's missing handler for the
status frame, which the root sends when the tree takes over a second.

table-folios.md corrects the 256 KiB folios, which Linux 6.18 does not allocate. tls-records.md builds the record layer.
