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

## A floor that launches cannot beat

banyan measured 0.98x the floor. The probe added the start of the processes to the transfer, took the median of the sums,
received only into small pages, and moved the whole table whatever the ranks read. Launches also ran back to back.

- Each sample now starts the processes during the transfer. The larger of two separate times would be a bound too, but
  too low where both need the same core.
- Every repeat tries `sendfile` with `splice`, `write` on both sides, and `read` into anonymous huge pages. The floor is the
  slowest machine of the best sample, so the two options for the methods are gone.
- A pattern's bytes are the distinct values that the first machine's ranks read, from the benchmark's own generator.
  Dependent round trips are left out, because a prefetch avoids them.
- The probe does not pause before a sample, since that could only raise the floor. `bench/wireup.py` pauses for 5 s.

Seconds for 48 x 8 with 16 KiB values on two cores of a loaded machine, two repeats. The processes alone took 0.180 and 0.167.

| Method | `sparse` | `table` |
|---|---|---|
| `splice` | 0.211, 0.222 | 0.489, 0.332 |
| `write` | 0.230, 0.230 | 0.657, 0.335 |
| Huge pages | 0.201, 0.230 | 0.740, 0.666 |

Wrong guess: that huge pages always win. Here they cost twice as much for the table, probably because the hypervisor
reclaims large free blocks. The exit of the processes is no longer timed.
