# The cost of starting a rank

## Problem

On one-core VMs with 128 ranks each, the last rank entered the fence 0.7 s after the commit, while empty
processes start in 0.24 s. startup-cost.md has the earlier steps.

## Where the time goes

Microseconds per rank, exit included: 20 jobs of 2 x 64 on a resident tree pinned to one core of a busy
machine, from `perf record -C`. The loader's `CPUID` instructions took 10% longer in the floor's run.

| Program | The rank's process | Between `clone` and `execve` | Spawn thread | Event loop | Total |
|---|---|---|---|---|---|
| Empty, by `floor-probe` | 1,637 | 366 with the parent | | | 2,050 |
| `true` | 1,379 | 265 | 312 | 293 | 2,280 |
| `banyan-bench`, with reads and two fences | 1,901 | 247 | 232 | 430 | 2,840 |

No system call of the event loop exceeds 50 us. Profiles of 16 VMs explain the larger ratio there. In one
launch the machines needed 0.13 to 0.55 s for the same 128 ranks, and a slow one was slow in every function.
Meanwhile it also receives the table from the faster ones. The floor is the slowest machine too, but runs
back to back, and after a pause that lets its start signal reach every machine.

Two wrong guesses: that ranks get a scheduler autogroup each (they call `setpgid`, not `setsid`), and that
`banyan_init` waits for a round trip (its reply is queued before the rank starts).

## Changes

The machine's speed drifted by 30% between profiles, so compare the daemon's time with that of the ranks'
own processes in the same profile. The first row ran `banyan-bench`, the others `true`.

| Change | Daemon / ranks before (us) | After |
|---|---|---|
| The environment is merged once per program; user time of the spawn thread only | 103 / 2,414 | 69 / 2,121 |
| Staging: descriptors and options are built in batches, ahead of the spawns | 899 / 1,357 | 738 / 1,229 |
| Only changed signals are reset, `/dev/null` is inherited, unused descriptors skip `epoll` | 903 / 1,386 | 756 / 1,359 |

Up to eight spawn threads cut a warm 1 x 32 of `true` from 70 to 34 ms on the busy 32-core machine (medians
of nine alternating runs).

Together the changes took a warm 256 x 64 on 64 one-core VMs from 621 to 549 ms (medians of three series of
seven runs; the series overlap: 549 to 633 ms before, 533 to 661 ms after).

## Staging during the prepare vote

A node seems idle between its prepare vote and the start, so commit 4ec45c7 staged ranks then, and dff42a1
paced that on shared CPUs. Both were removed. Milliseconds on 64 one-core VMs; the cold job uses `stream`:

| Staging | Warm 256 x 64: prepared | Whole command, three medians of 7 | Cold 128 x 64: commit to verified, 6 runs |
|---|---|---|---|
| After the vote | 41 | 614, 563, 559 | 959 (893-1,089) |
| After the vote, paced | 18 | 526, 585, 557 | 990 (893-1,218) |
| At the start (kept) | 17 | 661, 549, 533 | 823 (753-913) |

The likely cause, not profiled: a cold tree opens its links in that interval, so the machines are not idle.

## What gained nothing

- **Blocking the event loop for up to 50 ms while ranks are spawned**, to merge its wake-ups: it took 0.245 of
  the ranks' time, against 0.244.
- **Lowering the ranks' priority later.** A trace showed why there was nothing to merge. While each new child
  raises its own nice value, the scheduler leaves the runnable event loop waiting for the whole start. That
  looked like the cause of slow relays, but ending it did not help, and radix 2 did not expose it either.

  | The nice value is set | Longest gap of the event loop | 128 x 64 on 64 VMs, commit to last entry, median of 5 |
  |---|---|---|
  | By the child (kept) | 135 to 165 ms | 494 ms |
  | On the spawn thread, and inherited | 11 to 28 ms | 485 ms |
  | By the event loop, within 50 ms | 26 to 62 ms | 496 ms |
  | By the spawn thread, after `execve` | 32 to 59 ms; once 560 ms | 482 ms |

## What remains

- `banyan-bench` finds its library through `$ORIGIN`, which costs about 90 us for `readlink` and 20 failed
  lookups. An absolute path or a static library would speed up only the benchmark, so it keeps both costs.
- Of a rank's 64 page faults, 12 follow the start of `main`.
- Three socket pairs and three pipes take about 150 us to create and close. The daemon cannot know in
  advance whether a program uses PMI-1 or `libbanyan`.

standby-ranks.md continues this for resident trees, with a profile that accounts for the whole difference.
