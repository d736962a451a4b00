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

## Descriptors that every child copies

On a two-core VM with 8 x 64 ranks, `close_range` took 28 to 67 ms of about 950, in `dnotify_flush` and `filp_flush`. It had two causes.
The fetch mailbox made seven inherited descriptors for six reserved slots, so the seventh slot lay above the staged ranks. And the
kernel copies a table in units of 64 entries, so even low slots made each child take and drop a reference to some 50 cold sockets.

The daemon now fills the numbers below 64 with duplicates of `/dev/null`, and takes its slots from them. At 20 x 32 on two cores,
`close_range` fell from 284 of 8,959 samples to 40 of 9,340 (one profile each). That is 2.7% of the launch's CPU time, and less
than the noise of its wall time on the loaded machine.

What is left was counted and not changed:

| Cost per rank | Share of a VM's start | Why it stays |
|---|---|---|
| 53 of a rank's 67 page faults, and the loader's `CPUID` | over half | They precede `main` |
| Mapping the store and the mailbox in `banyan_init` | about 2% | The first get needs both, on the same busy cores |
| Three socket pairs, three pipes, their `epoll_ctl` and `fcntl` | about 4% | Each serves a protocol or a guarantee |
| The `Initialize` request's own wake-up of the daemon | an estimated 2% | The daemon must know of a rank that exits after `banyan_init` |

## The commit with agents

A daemon asked its own host's agent for the host's further nodes, which cost each a TLS context, a resolver thread and a key
exchange. It now executes them, as it does with ssh. 15 nodes on two cores with serial spawns of 50 ms (floor 200 ms), 21
alternating runs: 256 ms (246 to 266) through the agent, 243 ms (234 to 260) without.

At 2,000 nodes the commit takes 0.80 s against 0.55. The likely rest, not traced, is the first contact with a new machine at each
of eight levels. Connecting to the agent during `--spawn-delay` would hide it, and was rejected: it changes only the emulation.

## Ranks that start late on one machine

At 2,000 x 4 the ranks had started after 11.7 s with `collect` and 3.0 s with `stream`. A node pulled the table 0.25 to 1 s after
it had seen the first offer, so the early nodes' transfer shared the CPUs with the late nodes' ranks, and counted against
`--launch-timeout`. Contributions that arrive one by one also cost more frames. `collect` on 12 cores of a loaded machine, seconds:

| Attempt | Job | Started | Verified | CPU |
|---|---|---|---|---|
| None | 500 x 10 | 4.56, 4.44, 4.58 | 4.91, 5.06, 5.19 | 61, 64, 66 |
| No early pulls if all nodes share one machine (chosen; alternating with the above) | 500 x 10 | 1.88, 1.27, 1.30 | 3.57, 3.47, 3.05 | 46, 38, 39 |
| No nice increment and no `SCHED_BATCH` (the base then: 1.60, 4.16 and 3.83, 4.60) | 500 x 10 | 3.51, 3.31 | 3.70, 4.24 | 46, 54 |
| None | 600 x 10 | 7.43, 5.15 | 11.1, 8.2 | 123, 101 |
| Only a node that is still starting its ranks defers its pulls | 600 x 10 | 7.08, 4.91 | 22.9, 11.1 | 170, 137 |

Other large launches overlapped the runs of 600 x 10.
The wrong guess was that a daemon starves its own ranks, which run at nice +15. The other nodes' daemons do, at any priority.

An overloaded host has a second cause, which remains. Stack samples of 256 x 64 showed most ranks in `unlink_file_vma_batch_process`
during their exit, waiting for the lock on a mapped file, while CPUs were idle. The loader takes the same locks. A rank of low
priority that is preempted while it holds one, or is slow to wake for it, stalls all others. 128 x 64, five alternating runs, whole command:

| Ranks | Nearly idle host | Host with 45 to 145 runnable threads |
|---|---|---|
| Nice +15 and `SCHED_BATCH` (kept) | 1.71, 1.53 | 3.24, 10.7, 11.0 |
| Nice +15 | 1.87, 2.32 | 4.60, 4.69, 2.45 |
| Normal priority | 1.72, 1.80 | 2.32, 5.21, 2.50 |

The priorities stay. They prevent false deaths under spinning ranks (baseline.md) and speed up gets (stream.md), and the stall needs
thousands of ranks beside other users' load.

## Work per daemon that grows with the tree

CPU time per daemon in a stand-alone program, best of five, with 8 and 16 nodes per machine:

| Step | 2,000 nodes | 16,000 nodes |
|---|---|---|
| The holders of every owner, which `StreamLayout` computed | 0.86 ms | 7.63 ms |
| All of `StreamLayout`, from the 16 owners that can name the node | 0.08 ms | 0.54 ms |
| `TransferGraph` | 0.08 ms | 0.50 ms |
| The node table | 23 KB | 172 KB |

The loop remains where machines' nodes interleave, since holders then move, and in the repair after a death. The store's
directories reserve 16 bytes per rank, but are sparse: a fetched rank touches at most one page. Only the stale bits are written
for every rank, 125 KiB at 16,000 x 64. Both figures are computed; that job was not run.

## The preloaded hook against the audit module

The question was whether [the hook](client-loader.md) has made a start slower than in release 0.4.0. It has not. CPU time on a loaded machine:

| One process, median of 2,000 interleaved starts, us | `true` | `true`, later | `banyan-bench`, up to its usage message |
|---|---|---|---|
| Neither | 610 | 778 | 655 |
| The audit module of 0.4.0 | 682 | 875 | 717 |
| The hook, with `$PLATFORM` | 667 | 856 | 689 |
| The hook, with `native-64` | 644 | 827 | 687 |
| An empty library | 634 | | 680 |

`$PLATFORM` makes the loader read `/proc/self/exe`. So the daemon now expands it for a 64-bit program that names glibc's loader, which saves 23 to 29 us. `banyan-bench` reads that link
anyway, for `$ORIGIN`. The hook is then within 10 us of an empty library. In Open MPI 4.1.4 the hook and the client's installation have 0.3% of the samples, as the audit module had.

| Whole job on three CPUs, 11 alternating runs, ms | 0.4.0 | With that change |
|---|---|---|
| `true`, 64 x 16 | 2,199 (2,154 to 2,281) | 2,166 (2,089 to 2,269) |
| `sparse`, 64 x 16 | 3,503 (2,411 to 3,808) | 3,545 (2,240 to 4,061) |
| `MPI_Init`, 8 x 16 | 3,458 (2,887 to 3,591) | 3,551 (3,065 to 3,637) |

A profile of a cold 16 x 64 of `sparse` found nothing else to remove. Percent of all its samples:

| Cost | Share | Why it stays |
|---|---|---|
| `clone` and `execve` | 15 | A rank is a process |
| The rank's page faults | 11 | As above |
| The loader's `CPUID` | 9 | A virtual machine traps each |
| The rank's `mmap`, `mprotect` and `openat` | 9 | Mostly libc's segments |
| The daemon's `close`, `epoll_ctl`, `socketpair`, `pipe2`, `dup3` and `fcntl` | 6 | Some 50 calls per rank, none above 2.3%. Each serves a protocol |

Not built: leaving the hook out for a program that imports neither `dlopen` nor an `exec` function. It would save 32 us, but any of the program's libraries can call those.
