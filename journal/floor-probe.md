# The floor probe

## Problem

The launch goal is a ratio to a floor, so a slow probe would flatter banyan. Each term needs the
cheapest plain method.

## Decided without measurement

- No forwarding. A real ring over 1,000 machines would add 999 hops of latency and pass each stall
  on. Instead each machine sends the table's size from one cached chunk to at least four successors
  (fewer in a smaller cluster), independently of what it receives. No all-gather can move less.
- A process counts as started when it reaches `main`. It then blocks, because the benchmark's time
  ends before the ranks exit. Exit is timed separately.
- The floor omits encryption, mapping the table into a reader, and reading it.

## Measurements

A 32-core virtual machine; two runs of two repeats each, methods alternating. A first run is left
out: its virtual CPUs waited 386 s for the host, its 32-core times were far higher, and it timed
out. Commit ff73d36 contains all methods.

Seconds to start the processes:

| Method | 8 x 64, one core | 256 x 64, 32 cores |
|---|---|---|
| `posix_spawn` | 0.362, 0.347, 0.321, 0.309 | 1.52, 1.58, 0.85, 0.85 |
| `vfork` and `execve` (chosen) | 0.280, 0.278, 0.265, 0.283 | 1.59, 1.22, 0.90, 0.85 |

Seconds to move 403 MB over loopback into fresh memory files, on one core:

| Receiver | Sender uses `sendfile` | Sender uses `write` |
|---|---|---|
| `splice` through a pipe (chosen, with `sendfile`) | 0.440, 0.410, 0.404, 0.400 | 0.475, 0.479, 0.366, 0.362 |
| `read`, then `write` | 0.579, 0.413, 0.567, 0.421 | 0.478, 0.355, 0.436, 0.387 |
| `read` into populated 256 KiB mappings | 0.636, 0.631, 0.642, 0.639 | 0.722, 0.683, 0.655, 0.702 |

Wrong guess: that the number of copies decides. One copy (`sendfile` and `splice`) and three (`write`
on both sides) are equal within the noise, so both remain as options. Mapping the pages costs about
half as much again, and was removed.
