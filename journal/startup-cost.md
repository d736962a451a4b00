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
| Static, position-independent, packed relocations | crashed at start; not investigated | |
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
