# The client library and the wireup benchmark

All figures are from a 32-core AMD EPYC virtual machine that was running other builds (load average
17 or more), so only the differences within one table mean much.

## Problem

`libbanyan` is loaded 128,000 times per launch and may start no thread. It must still let any thread
block without blocking the others, and offer a descriptor that is readable exactly while an event is
waiting.

## Channel to the daemon

| Design | Outcome |
|---|---|
| One socket inside an epoll descriptor | Not built: fence replies and window updates would make it readable |
| An eventfd that the daemon increments | Not built: a rank could clear `O_NONBLOCK`, fill the counter and block the daemon |
| A second socket that carries only application events | Chosen. Replies name the number of event frames that precede them, so a failed fence follows its dead set |
| Shared-memory rings | Not built yet. Without them each send is a system call |

From `banyan_init` to the first fence's result, `strace` shows 2 `sendto`, 2 `poll` and 2 `recvfrom`.
The daemon queues the job map before the rank starts, and the put travels with the fence. A put
therefore has no reply, and a full store fails the next fence instead.

Between two ranks, 64 B messages streamed at 128,000 to 458,000 a second in five runs, and round
trips took 0.4 to 5.2 ms. Seven more runs of 10,000 round trips hit a timeout of 10 to 18 s; the one
that printed its progress advanced steadily at 3.5 ms per round trip between two nodes. A pipe round
trip took 109 µs at that time, so the machine's wake-ups were slow, but the path has not been
profiled. A get of a cached value took 12 to 18 ns.

One thread polls for all. The first version let a non-blocking call wait for that thread's next
round, but its `poll` could have returned before the message arrived, so a receive timed out although
the event descriptor was readable. A system test with a concurrent fence thread caught it; the
waiting call now requests a second poll.

## Process start

Median of 2,000 alternating runs of spawn to exit on one core. `banyan-bench` printed its usage text.

| Program | µs |
|---|---|
| Empty C program | 1,260 |
| `banyan-bench` with `target_clones` | 1,620 |
| Dispatch through glibc's `CPU_FEATURE_ACTIVE` instead | 1,515 |
| The same, and `-z noseparate-code` for program and library (current) | 1,475 |

The guess that `target_clones` is free was wrong: it links a libgcc constructor that executes `CPUID`.

An earlier run, with `target_clones`: empty 956, shared `libbanyan` 1,245, `libbanyan` linked in
1,081, fully static 836. The benchmark keeps the shared library, because users' programs pay for it.

## Verification speed

128,000 values of 2,048 bytes on one core, best of 8.

| Build | GB/s |
|---|---|
| `-O2` | 3.2 |
| `-O3` (SSE2) | 4.8 |
| AVX2 (a disturbed run: `memchr` reached 9.9) | 9.8 |
| AVX-512 | 27.7 |
| `memchr` over as many bytes | 31.3 |

## Bulk streams

A stream of 1 MiB messages within a one-core node reached 48% of plain TCP. The guess was too many copies,
but `memmove` had 8 to 16% of the samples. `perf stat` showed one page fault per page instead: the daemon
grew one frame to the whole receive window, and glibc trimmed the receiver's heap after every second
message. Three runs of 0.5 s on one core of an overloaded machine, so only the counts are reliable. About
4,800 faults are the launch's.

| Change, cumulative | MB/s | Page faults (thousands) |
|---|---|---|
| Before | 201, 577, 226 | 13, 5, 44 |
| One frame per 64 KiB | 385, 557, 417 | 16, 5, 5 |
| A read stops after a large frame | 436, 531, 310 | 28, 13, 9 |
| Three fragments per write | 509, 467, 325 | 36, 32, 17 |
| The library keeps one freed buffer | 1,088, 807, 640 | 7, 6, 6 |

Unpinned, the medians were then 833 MB/s, 857 with fewer Demand, Grant and Delivered records, and 1,277 with
larger socket buffers.

Between two nodes on loopback the same three builds gave 462, 533 and 520 MB/s, against 901 for TCP. The
sending daemon is the limit: 48% of its time is the TCP `send`, 13% the `recv` from the rank, 8% AES and
9% copies, so removing every copy cannot reach 70%. Writes of 256 KiB instead of 64 (415 against 458 MB/s,
medians of six) and a link window of 4 MiB instead of 1 (448) gained nothing.

## Passes through the event loop

A small message took three passes of the event loop in each daemon, and now takes two. On one core a
two-hop ping-pong went from 215, 204 and 140 to 208, 191 and 140 us in alternating runs: a small gain.

## Protocol version

`Initialize` carries the library's version, and `Welcome` the range that the daemon serves. Both frames
existed, so the check costs no round trip. Comparing release numbers was rejected: programs often keep the
library path of the release that built them. Only the daemon reports a mismatch, because the root merges
equal messages of nodes, while the library would print one line per rank.
