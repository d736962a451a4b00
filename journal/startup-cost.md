# The start-up cost of a node and of a rank

## Problem

One `true` took about 25 ms on a busy machine, against Hydra's 10 ms on a quiet one. On one-core
machines a rank cost 3.3 ms, against 0.9 ms for an empty process.

Unless it says "quiet", a figure is a median of alternating runs on a 32-core virtual machine with a
load average of 20 to 150. CPU times there vary by 20% between runs, so the counts of page faults
and context switches are the better evidence.

## Where the time went

Quiet machine at f544c31, mock ssh, whole command:

| Job | Ranks run `true` | Ranks exchange 2 KB each |
|---|---|---|
| 256 x 64 | 1.04 s | 5.0 s, 5.3 s, and 7.2 s in a fresh machine |
| 2,000 x 1 | 1.25 s | 3.6 s, 3.7 s, 4.1 s |

The wrong guess was that locks on the mappings of shared libraries dominate: waiting for such
semaphores took 3% of the CPU time at 256 x 64. Both jobs copy 8.6 GB of table, and spin locks, mostly
under the allocation and release of its 4 KiB pages, took 17 to 21%. The store now uses huge pages.

## A node

### Linking

100 local nodes that run `true`, 9 runs:

| Executable | CPU time | Page faults |
|---|---|---|
| Position-independent, shared libc | 2,020 ms | 62,339 |
| Fixed address, shared libc | 1,950 ms | 51,487 |
| Static, position-independent, packed relocations | crashed at start; worked later (small-jobs.md) | |
| Static (chosen) | 1,675 ms | 39,138 |

It has three costs. The code's address is not randomized, though the heap's and the stack's are. hwloc
and libpmix need helper executables. The agent spawner resolves names only through `/etc/hosts` and
DNS.

### OpenSSL

OpenSSL instantiates all ciphers when the first is fetched, and scans all algorithm names for each. A
provider that lists only our algorithms cuts initialization plus the first handshake from 3.2 ms and
225 faults to 1.9 ms and 166 (41 runs). One `true` went from 17.3 to 16.0 ms (100 runs).

An earlier attempt (tls-links.md) gained nothing. This one deactivates the default provider in the
same library context, so that nested fetches see the short list too. The handshake failure of that
attempt also reappeared: libssl disables Ed25519 unless it can fetch ECDSA.

### Smaller changes

| Change | One `true`, 150 runs | 100 x 2, 9 runs |
|---|---|---|
| Before | 22.8 ms | 339 ms |
| OpenSSL initializes on the monitor thread | 22.5 ms | 336 ms |
| The heap grows and shrinks by megabytes | 21.8 ms | 328 ms |

Both gains are within the noise. Counting a machine's nodes by a binary search per node took 0.9% of
the profile at 2,000 x 1; it now adds up runs.

## A rank

One node pinned to one core, `banyan-bench`. Each row adds to the one above. CPU times for 64 ranks
are from two series of 21 runs.

| Change | 64 ranks | Context switches | 512 ranks, 5 runs |
|---|---|---|---|
| Before | 174, 209 ms | 740 | 1,587 ms |
| The child copies only the low descriptors | 172, 201 ms | 728 | 1,318 ms |
| At most one SIGCHLD per 100 ms | 162, 195 ms | 677 | |
| Spawns in batches of 16 | 156, 186 ms | 510 | |

- `SCHED_BATCH` for the whole job cut the switches to 365 and saved no time (172 to 168 ms, 193 to
  194 ms). Not kept.
- Reserving the low descriptors before the first batch, not during it, showed no gain above the noise.
  It stays because `close_range` still took 2.3% of a profile without it.
- The 64 `rt_sigaction` calls take 0.3%. Left alone.

Of the CPU time of 8 x 64 on one core, 60% now belongs to the ranks' own processes. The loader takes
15% in user mode, two thirds of that in `CPUID` instructions that trap to the hypervisor. `clone` and
the first half of `execve` take another 7%. No other system call of the daemon exceeds 2.4%. In that
profiled run a rank took 2.7 ms until it entered the fence, and one of `floor-probe` 1.4 ms.

## Idle CPUs under `MADV_COLLAPSE`

With huge pages 256 x 64 needed 80 s of CPU time instead of 140 s, but the quiet machine was 32% idle.
The likely cause, not traced: each `MADV_COLLAPSE` call drains the page lists of all CPUs under one lock.
A call now covers up to one huge page per two CPUs. One profiled run each, on different quiet machines
and with other commits between them: the fence took 1.09 s before and 0.56 s after, the command 3.59
and 2.52 s.

## Against the peers

Commit 36c8c93, a fresh 32-core machine, three alternating rounds (nine for `true`), whole command:

| Job | banyan | Fastest peer | Ratio of medians | Goal |
|---|---|---|---|---|
| 64 x 16, `all` | 0.30, 0.27, 0.27 s | ORTE: 2.73, 2.60, 2.67 s | 9.8 | 5 |
| 16 x 16 | 106, 111, 111 ms | Hydra 5: 176, 182, 168 ms | 1.6 | 1 |
| 64 x 64 | 0.63, 0.63, 0.70 s | Hydra 5: 1.60, 1.55, 1.67 s | 2.5 | 3, missed |
| 256 x 64 | 15.4, 3.87, 2.64 s | Hydra 5: 10.4, 9.71, 9.27 s | 2.5 | 5, missed |
| 2,000 x 1 | 4.53, 3.68, 3.37 s | Hydra 5: 12.6, 13.3, 13.4 s | 3.6 | 5, missed |
| One `true` | 13.3 ms (9.7 to 15.7) | Hydra 4: 8.2 ms (5.9 to 13.1) | 0.6 | 1, missed |

A run of 256 x 64 before the first round took 18.3 s. These two slow runs were the machine's first, and
its virtual CPUs spent long waiting for the host. First touches of 13 GB are the suspected cause. Two other
fresh machines took 7.2 and 6.2 s for their first run, before collapses were batched.

The guess that batching caused this was not confirmed. With batching, another fresh machine took 4.8 and
7.2 s for its first two runs. In untouched memory it took 6.0 s, against 6.8 s with small pages only
(fence-data.md). Later runs there took 3.8 and 4.2 s with batching, 3.3 and 3.9 s without, and 3.7 s
without the ranks' nice increment, so they do not confirm the gain of batching either.

What remains:

- **256 x 64.** Ranks start until 1.6 s, where Hydra takes 1.9 s, and the fence takes 0.6 s. The ranks'
  processes take 32% of the machine, the daemons 46%, and 19% is idle.
- **2,000 x 1.** The start takes 1.1 s, the fence 1.4 s, and the exit 0.6 s. A table of 4 MB stays in
  4 KiB pages: with huge pages the machine was half idle and the job took 4.5 to 5.7 s.
- **One `true`.** In a trace of 13 ms, the launcher and the root start until 2.5 ms. The daemon's
  `execve` and three forks take 2.2 ms, its sockets and OpenSSL 1.9 ms, three handshakes and the prepare
  vote 2.5 ms, the rank 2.2 ms, and the exits 1.7 ms. Forking the daemon early from the root would save
  an estimated 2 ms, which is not enough. Parity probably needs the root and the only node in one process,
  without TLS. That guess was wrong; see small-jobs.md.

## Attempts on one `true` that gained nothing

System call traces of one `true` and of 4 x 4 show no timer and no RCU grace period on the critical
path. It is a chain of short steps: five process creations and an `execve` until the daemon exists,
OpenSSL's initialization, two handshakes in series, and the exits of the daemon and then the watchdog.

Busy machine, `SCHED_RR`, medians of 50 alternating runs; Hydra 4 took 12.8 ms:

| Change in the root and the daemon | One `true` |
|---|---|
| None | 21.1 ms |
| `MADV_POPULATE_READ` on the code | 21.6 ms |
| `MADV_POPULATE_WRITE` on data and heap before the first thread | 22.9 ms |
| One malloc arena | 21.4 ms |
| No wait for the intermediate process's exit or the watchdog's arming (unsafe) | 20.1 ms |

A safe form of the last row overlapped both waits with other work (11566b5). It gained nothing on a
quiet machine and was reverted. Medians of three rounds, in ms:

| Job | Runs per round | Without | With | Hydra 4 |
|---|---|---|---|---|
| One `true` | 15 | 12.6, 11.5, 12.2 | 13.0, 12.1, 11.9 | 6.2, 6.4, 6.2 |
| 4 x 4, MPICH 4 | 7 | 118, 119, 117 | 122, 120, 117 | 109, 107, 105 |

The static executable sorts its unwind tables at the first exception, which is about 70% of the 11 ms of
`banyan --version` on a busy machine. It did not appear in the profiles of successful launches.
