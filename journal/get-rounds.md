# Fewer rounds and cheaper misses

## Problem

The gets of `sparse` take 0.8 s on the median VM and 2.1 s on the slowest at 2,000 x 64, and 2.0 and 4 s at 16,000 x 64. [miss-cost.md](miss-cost.md) had not reduced
the number of dependent rounds. **No design below reduces it by enough to pay for itself**; the kept changes remove a few frames, and move the first touch of memory out of the gets.

## Where a miss goes

192 x 64 with 30 scattered reads, patched to 2 copies so that a gateway has a large job's load; one profile on a loaded machine, about 57 us per miss:

| Part | us |
|---|---|
| The rank: its sleep, and cold caches afterwards | 18 |
| The daemon's wake-up of it | 7 |
| The daemons' user time; no function but AES has over 1.1 | 17 |
| Their sockets and timers | 11 |
| The first touch of the store | 4 |

## Pushing popular values

A model of the rounds counts sleeps, fetches and pushes for 24 Zipf reads per rank, at 128,000 ranks and 8 nodes per machine. It prices a sleep at 21 us, a hop of a fetch at 12,
and a pushed record at 4 within a machine and 7 between two, which is optimistic for pushes. Per node:

| Policy | Rounds | Sleeps | Records stored | CPU ms |
|---|---|---|---|---|
| None | 21.6 | 976 | 955 | 41.5 |
| A gateway pushes to its nodes at the second request | 19.4 | 834 | 1,532 | 39.7 |
| At the third | 20.2 | 888 | 1,147 | 39.7 |
| A holder pushes to all at the 3rd request of a gateway | 15.0 | 567 | 8,534 | 63.4 |
| At the 6th | 16.8 | 663 | 3,671 | 43.8 |
| At the 12th | 18.3 | 760 | 1,936 | 39.1 |

The best gains 6% and doubles the memory, 8% at 16,384 ranks and 5% at a million. Uniform reads would only lose. It was not built. Fetching rank 0 and the adjacent
ranks with the fence's release saves about 3% by calculation, and only for such programs.

## Larger batches

On an overloaded machine a daemon polled its mailbox before the woken ranks had run. It sent their requests in parts, and after four empty polls the ranks fell back to their sockets.
Ranks now count themselves out when they resume, and the daemon reads nothing before that, for at most 48 ms. Two further variants made the batches wait longer.

256 x 64 with 2 copies and 24 scattered reads on 32 idle cores, medians of six alternating launches. Counts are in thousands, less those of a launch without reads.
All but the first row include early versions of the preallocation and the acknowledgements below.

| Variant | Gets, s | `send` calls | Replies on ranks' sockets | TCP segments | Largest daemon, MB |
|---|---|---|---|---|---|
| Before | 0.95 | 92 | 21 | 100 | 27.3 |
| **Wait for the woken ranks** | 0.92 | 87 | 17 | 98 | 25.5 |
| And batch timeouts of that wait's length | 0.98 | 85 | 17 | 96 | 25.1 |
| And twice that, with batches due at 85 and 95% instead of 66 and 75 | 1.09 | 76 | 15 | 87 | 24.8 |

At 128 x 64 on an overloaded machine, the same rows had 76 to 88, 63, 55 and 51 thousand `send` calls, and 24, 13, 12 and 10 thousand replies on sockets; the last row had the shorter timeouts there.
The times did not differ. So the first change helps where CPUs are short, and the others only trade latency for frames.

## Smaller changes

| Change | Its own effect |
|---|---|
| A node that has waited 50 ms in a fence allocates the memory of its copies and of 16 gets per rank | A huge page takes 3 to 10 ms on these VMs, and stalled the first round |
| The store grows by extents only after 3 MiB of gets | A node of `sparse` needs 2.2 MB, and allocated 4 MiB. By calculation both together take up to 0.17 of the 0.4 s that the median VM's daemons spend in the gets |
| A frame acknowledges 32 KiB of payload | A gateway retained up to 256 KiB per peer. Lowering the threshold for small frames too quadrupled their acknowledgements |
| Nodes of one machine use one link for copies and gets | One handshake less per node |
| A node that sends all requests to its gateway looks up no holder | About a tenth of the daemons' samples in the gets of a million ranks, estimated from one VM's profile |
| The root sorts the block ranges | Each daemon sorted them twice: 0.33 ms at 2,000 nodes |

## Wrong guess

The slowest VMs lose 46% of the gets to the hypervisor, but only 10 to 24% of the phases in which they are always busy. I suspected the wake-up of halted CPUs, which polling would avoid.
At a million ranks the slowest ones lost 40 to 55% in the ranks' start too, so they are mostly short of CPU time.

## One machine

`256x64` on 32 idle cores took 2.25, 2.36 and 2.44 s against 8.6 to 9.8 s of Hydra 5: **3.7 to 4.1 times as fast, where the goal is 5**. A machine whose host withheld more CPU time gave 2.6, 2.9 and 6.6 s
against 9.3 to 11.5. In its best launch, of 2.19 s, the tree took 0.16 s, the ranks' start 1.03, the gets 0.50 and their exit 0.42. The start and the exit are mostly the loader and the kernel's address spaces.
So 5 times needs gets that cost almost nothing.

Small jobs still take more CPU time than with 6355b8a3: 6% at 8 x 64, 9% at 4 x 8, and 1.2 ms or 15% for one `true`. The last has 80 more page faults in an executable that has grown by a quarter, and no function accounts
for a tenth of the difference. Compare copies of the executables: one that the linker has just written takes 0.7 ms more.

## What stands in the way

Each miss puts a rank to sleep, which with its wake-up is 25 of the 57 us, and nothing but the rank knows what it will read next. `banyan_prefetch` avoids that.
