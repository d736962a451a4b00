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
