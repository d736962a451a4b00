# Small jobs

## Problem

One `true` took 12 ms against Hydra 4's 6 ms, and tuning had gained nothing (startup-cost.md). The job
was a chain of five process creations, two initializations of OpenSSL and three handshakes. It took 706
page faults and 25 ms of CPU time on a busy machine, against Hydra's 445 and 11 ms.

Unless it says "quiet", a figure is a median of 40 to 140 alternating runs under `SCHED_RR` on a busy
32-core VM, where everything takes about 1.5 times as long. The mock ssh then sleeps 5 ms, not 50.
Timelines came from an ftrace instance with system calls and page faults. `perf record` was misleading:
copying its events made every `clone` take 1.5 ms instead of 0.15.

## One local node

| Option | Outcome |
|---|---|
| The root and the daemon in one process | Not built. A frozen daemon would freeze `banyan status`, and its death would need a second way to report lost ranks. |
| A TCP connection that skips TLS | Not built. It keeps the listener and the list of interfaces, and adds a plaintext mode to the code that faces the network. |
| The launcher forks the watchdog beside the root; a second `Transport` passes socket pairs (chosen) | 17.2 to 9.5 ms and 706 to 382 faults; Hydra took 10.5 ms |

No protocol changed. The figure includes two smaller changes that were not timed alone: the root inherits
its `TreeSpec`, and both monitor threads start after 20 ms.

## Nodes behind ssh

Each row is one change alone, selected at run time in one executable. Gains in ms, of about 22; the
noise is about 0.3 ms.

| Change | 2 x 1 | 1 x 1 | |
|---|---|---|---|
| The watchdog exits in parallel with the daemon | 0.5 | 0.4 | kept |
| Random bytes from `getrandom`, not from OpenSSL's generators | 0.4 | 0.4 | kept |
| No intermediate fork unless the starter may descend from a daemon | 0.3 | 0.6 | kept |
| The root runs a handshake in memory while it waits | 0.0 | 1.1 | kept |
| A leaf's watchdog is a subreaper from its start | 0.1 | 0.4 | kept |
| These five together | | 2.3 | |
| The cgroup's memory limit is read before the commit | 0.1 | 0.4 | |
| `MADV_POPULATE_WRITE` on the heap | 0.1 | 0.7 | 20 more pages touched |
| One malloc arena | -0.2 | | 30 more context switches |

The 1 x 1 series was the noisier one: its single gains add up to more than their combination.

| Later change | Job | Gain in ms |
|---|---|---|
| The launch link becomes the mesh link, which saves the root one handshake per child, in series | 1 x 1, 4 x 1 | 0.7, 1.5 |
| The root starts heartbeats 20 ms after the commit | 2 x 2 on three CPUs, two series | 1.3, 0.4 |
| The root starts its monitor thread after the first spawn | the same | 0.1, 0.6 |
| The root stops the tree without waiting for the launcher to close its socket | the same | 0.1, 0.2 |
| The shutdown leaves heartbeat links open; closing them made each daemon begin a new handshake | the same | none measurable |

The first of these looked like 0.5 ms in a trace of two nodes, and was nearly skipped. Delaying the
heartbeats gained only 0.3 ms with all CPUs available. But the test machines' scheduler packs a light
load onto one or two CPUs, so work on another thread is still on the critical path. The delay widened
the interval in which ranks ran under the first lease of 20 s. That was first accepted as a cost, wrongly:
it broke the documented deadlines. The lease is now cut to 8 s when the ranks start (add1842).

## Other attempts

- **Position-independent code.** `-static-pie` works, also with packed relocations; the earlier crash did
  not reappear. Its 24,633 relocations, with OpenSSL's tables as the largest sources, add 112 page faults
  to every `execve`. On a quiet machine one `true` took 6.4, 7.1 and 7.6 ms against 6.1, 5.7 and 5.6 ms,
  which is more than the lead over Hydra. Not kept.
- **Unwind tables.** `--eh-frame-hdr` alone did nothing, because `crtbeginT.o` registers the tables and
  the first exception sorts them. Without that registration `banyan --version` takes 3 ms instead of 12.
- **Spacing out the launcher's `waitpid` passes**, which walk 2,000 children under a kernel lock. The exit
  of 2,000 local nodes took 0.31 to 0.36 s with it and 0.25 to 0.52 s without (four runs). Not kept.
- **The page cache.** Two quiet runs disagreed on who wins one `true`, because the first had timed a copy
  of the executable. `cp` leaves a file in large folios, which the 180 code faults map and the exits unmap
  faster. Default scheduling policy, 150 runs: 15.4 ms after 4 KiB writes, 15.3 ms after eviction from the
  cache, 12.9 ms after `cp`, 12.6 ms after 4 MiB writes; Hydra took 12.9 ms. A build step that rewrites the
  file was not kept: its gain ends at the next reboot. The folio sizes are inferred, not inspected.
- **Ordering the code.** A linker script put the 1,620 sections that a profile had sampled side by side
  (0.9 MB). Faults fell from 400 to 348, one `true` from 13.9 to 13.1 ms (Hydra: 12.9), and 4 x 4 from 33.1 to
  32.2 ms. Not kept: it is a generated list of 155 KB that every change of the code would degrade.

## Result

Quiet machine, the executable as the linker wrote it, three alternating rounds of 7 runs, in ms:

| Job | Before (4976458) | After (b69b433) |
|---|---|---|
| One `true` | 14.5, 13.7, 13.9 | 7.6, 7.2, 7.6 |
| 4 x 4 `true`, mock ssh of 50 ms | 72.0, 72.0, 71.4 | 68.7, 68.7, 68.2 |

The goal of never being slower was still missed for the smallest jobs. In 31 further
runs one `true` took 7.2 ms against Hydra 4's 6.4, MPICH 4 at 4 x 4 took 119.5 against 108.9, and with 4
local ranks 44.0 against 41.3. With a copied executable at f628a2c, on another machine, the three took 7.5
against 7.9, 118.9 against 112.1, and 40.9 against 41.6.

Behind ssh, a busy machine's trace shows what Hydra does not do: 1.2 ms for OpenSSL's initialization, 1.0 ms
for the handshake, and about 1 ms from the commit through the prepare vote, before which no rank may start.
The CPU profile is otherwise flat: page faults take 16% and `execve` 6%.

## Second round

The goal was still missed, by 6 to 10 ms for MPICH 4 at 4 x 4. Traces with scheduler events showed losses that
the first round had not looked for:

- The last of four ssh commands started 4 ms after Hydra's, because the root waited for each `execve`.
- Two ranks shared a CPU for 15 ms each while other CPUs were idle. The test machines' kernel leaves a
  `CLONE_VFORK` child on its parent's CPU, but starts Hydra's forked ranks on idle ones.
- Every PMI request and vote woke a halted virtual CPU.
- The launcher returned 4 ms after it had the result.

Gains in ms on a quiet machine at 4 x 4, for three rounds of 19 to 23 alternating runs. Each change was
switched off alone, at run time. A median's noise is about 0.4 ms for `true` and 1 ms for MPICH.

| Change | `true` | MPICH 4 | |
|---|---|---|---|
| The root does not wait for ssh's `execve` | 1.0, 0.6, 0.5 | | kept |
| Standby ranks are created during the handshake, without `CLONE_VFORK` | 0.6, 1.2, 1.2 | not timed alone | kept |
| The root and the daemons poll during the first second | 0.0, 0.5, 0.7 | 2.9, 1.9, 3.3 | kept |
| The launcher returns before the shutdown (the time until the last exit) | 0.7, 0.8, 1.1 | 1.1, 1.1, 1.0 | kept |
| The monitor thread starts on another CPU | 0.1, 0.3, -0.3 | | kept: traces showed it queued for 2 ms |
| Each rank migrates to its own CPU before `execve`, with `CLONE_VFORK` | 0.1, 0.2, -0.3 | 3.2, 1.9, -2.8 | |
| The same with standby ranks and polling (3ffa114) | -0.2, -0.1, -0.5 | -4.9, -1.5, -3.5 | removed |
| Ranks stay bound to that CPU, against migration with `CLONE_VFORK` | | 4.3, 4.5, 6.8 | |
| The same against standby ranks that do not migrate | | -0.9, 0.1, -0.2 | |
| Each rank leads a session, as under Hydra | | -0.6, 0.5, -0.4 | |
| Heartbeats start after 200 ms instead of 20 | | -0.2, 0.6, -0.1 | |
| Starters exit 10 ms later, and the root prefaults its heap (7dda66a) | -0.1, 0.4, -0.3 | | removed |
| One malloc arena and a prefaulted heap in every process | 0.3, -0.4, 0.3 | -0.6, 0.4, 0.4 | |

The first guess was that banyan should place the ranks. Binding showed that placement was worth 5 ms, but a
migration to a fixed CPU lands behind whatever runs there. A plain `clone` lets the kernel choose an idle CPU,
and is as fast as binding. A session per rank does matter on a machine that others load, where it gives each
rank its own scheduling group: 154 against 185 ms. It was not kept, because a node's ranks would then outweigh
their daemon.

The early return had a fault that a review found: a root that froze after the result stayed forever.
A kernel timer now kills it (3233c3e).

**Huge pages for the code.** `MADV_COLLAPSE` on the executable gives what `cp` gave in the first round, and again
after a reboot. On a busy machine with Linux 7.3 one `true` took 13.8 ms as linked, 12.0 after `cp` and 11.7
collapsed (41 runs). Aligning the segments to 2 MiB gave 11.6, and `-z noseparate-code` 11.2; neither was kept.
The quiet machine's Linux 6.18 refuses the call with `EINVAL`, at no measurable cost. There a copied executable is
still 0.5 to 1.3 ms faster for `true` than the linker's file, which the published figures use.

**Result.** At 7dda66a MPICH 4 took 105.5, 107.8 and 105.4 ms against Hydra's 107.2, 108.9 and 106.1. At dac3e0f, on
another machine, it took 114.6 against 113.1 and won 34 of 101 pairs, while MPICH 5 won 49 of 61. There the virtual
CPUs waited for the host for 2% of their time, against 0.2 to 0.4% before. Whether that or the commits in between
cost the lead is not known. A third machine, at b7c698e and 0.7%, gave 109.5 against 109.4 and 61 of 101 pairs.
The gap is closed, but a lead above the noise is not shown for MPICH 4.

Not built:

| Option | Why |
|---|---|
| The checks in the callback, so that the commit starts the ranks | The vote's round trip took 0.55 ms in a trace without polling. The checks would exist twice, and ranks could run although a node froze after its callback. |
| ssh's stdin and stdout as the launch link | OpenSSL now initializes beside the daemon's other setup, and the handshake took 0.9 ms in the same trace. With a real ssh, two more processes relay each frame. |
| A variable that changes UCX's memory hooks | 400 of MPICH 5's 520 ms are eight waits of 50 ms before `main`, around `mprotect` calls on code just after UCX reads its configuration. They are the same under any launcher, and the hooks are the library's choice. |

## MPI series before the published ones

banyan / the library's launcher; the first table is 4 x 4 in milliseconds. The two single MPICH runs at 64 x 16
suggested a regression, which three further runs did not confirm: 25.3, 26.5 and 19.2 s against over 45, 26.7 and 24.6
with MPICH 4, and 30.4, 18.7 and 19.4 s against 27.9, 25.9 and 27.2 with MPICH 5.

| Library | Commit, runs | Whole command | Worst | `MPI_Init` to `MPI_Finalize` |
|---|---|---|---|---|
| MPICH 4 | 7dda66a, 3 x 23 | 105.5 / 107.2 | 121 / 113 | 39.1 / 42.3 |
| MPICH 4 | dac3e0f, 101 | **114.6 / 113.1** | 151 / 129 | 46.2 / 46.8 |
| MPICH 4 | b7c698e, 101 | 109.5 / 109.4 | 129 / 125 | 42.0 / 43.9 |
| MPICH 5 | dac3e0f, 61 | 532.2 / 538.3 | 587 / 555 | 57.6 / 62.3 |
| Open MPI 4 | dac3e0f, 31 | 396.8 / 459.9 | 405 / 496 | **327.4 / 323.7** |
| Open MPI 5 | b7c698e, 7 | 1,665 / 1,733 | 1,696 / 1,745 | 1,187 / 1,190 |

The whole command with MPICH 4 is level with Hydra: its series disagree. The VM's host was busier during the
dac3e0f series.

The same at 64 x 16, in seconds. With MPICH the ranks spin on shared cores, and runs differ by 10 s or more.

| Library | Runs at b7c698e | Whole command | `MPI_Init` to `MPI_Finalize` | Whole command at 7cb44e6, at least 3 runs |
|---|---|---|---|---|
| MPICH 4 | 1 | **28.6 / 28.1** | **28.5 / 28.1** | 20.9 / 24.0 |
| MPICH 5 | 1 | **29.9 / 29.2** | **29.4 / 28.7** | 18.4 / 25.2 (at 55000f2) |
| Open MPI 4 | 3 | 3.75 / 5.41 | 3.63 / 5.05 | 3.77 / 5.35 |
| Open MPI 5 | 3 | 7.26 / 7.72 | 6.73 / 6.86 | 7.34 / 7.72 |

A trace of one MPICH 4 rank that leads a node at 4 x 4 shows 16 PMI-1 requests, four of them barriers. The library
makes each of them under any launcher, and waits for each response, so no change of the server was tried.
