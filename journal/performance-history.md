# The performance page at commit 0ba720e

`docs/performance.md` had collected the figures of 26 commits. It now holds one set. This is its text as released, for the
series that it dropped: earlier commits, other machines, and the mechanisms of [removed-mechanisms.md](removed-mechanisms.md).

## Launch and wireup

The time runs from the launcher's start until it learns that the last rank has put 2,048 incompressible
bytes, passed the fence, and read and verified its values. No daemon runs beforehand, links are
encrypted, and each spawn occupies its parent for 50 ms.

    bench/wireup.py -- --spawn agent --agent-port P --key-file F --hostfile H \
        --nodes-per-host K --ppn 64 --spawn-delay 50ms --spawn-concurrency 1

A rank reads 33 values in `sparse`, 1/64 of all in `table`, and all in `all`. `floor-probe` measures the
**floor** on the same machines with no banyan code: the spawn schedule, starting as many empty
processes, and moving the table into each node's memory over plain TCP. The **launch floor** omits the
last term. The VMs differ in speed by up to a factor of 2, and their tunnelled network uses their cores.

### 2,000 x 64 on 1,000 one-core VMs

AMD EPYC, 4 GiB and 2 nodes each; commit a9965c6. Every launch is listed in order, and none failed. The floor
was 11.38 and 8.77 s before the launches and 9.59 and 8.66 s after them (median 9.18 s), and the launch floor
0.73 to 0.84 s (median 0.78 s). The floor is not a strict bound: it adds terms that a launch overlaps.

| Case | Launches (s) | Median | Ratio | Goal |
|---|---|---|---|---|
| `sparse` | 9.69, 9.03, 8.94, 9.01, 8.90 | 9.01 | 0.98x the floor | 1.25x |
| `table` | 9.35, 9.13, 9.16, 9.53, 9.21 | 9.21 | 1.00x the floor | 1.25x |
| `all` | 28.19, 30.21, 28.66 | 28.66 | | 60 s |
| `sparse`, `--fence-data stream` | 3.51, 2.34, 2.69, 2.60, 2.37 | 2.60 | 3.3x the launch floor | **missed:** 2x |
| `table`, `--fence-data stream` | 9.97, 10.03, 10.18 | 10.03 | 1.09x the default | **missed:** 1x |
| `sparse`, baseline (32f29fb) | 18.53, 18.79, 17.98 | 18.53 | 2.05x the default | |

The last two cases alternated with the first three default launches of their pattern.

| `sparse`, median seconds | Tree committed | Last rank enters the fence | Fence | Reads | MB sent per node |
|---|---|---|---|---|---|
| default | at 0.89 | at 1.94 | 7.1 | 0.2 | 267 |
| `stream` | at 0.81 | at 1.41 | 0.1 | 1.0 | 6.5 |

The slowest machine's CPU limits the streamed reads: on 64 VMs, about half of it goes to packets. The root used
at most 9.5 MB of memory and 1.1 MB of traffic. The largest daemon of all launches used 283 MB, which is the
262 MB table plus 20 MiB (goal: 16 MiB).

Below 2,000 nodes, each point is one launch on some of the same VMs:

| Nodes | 16 | 64 | 250 | 1,000 |
|---|---|---|---|---|
| `sparse` (s), default / `stream` | 0.77 / 0.66 | 1.31 / 1.26 | 1.76 / 2.08 | 4.82 / 2.79 |

### 2,000 x 64 on 250 two-core VMs

8 nodes each; commit 9656c2b, which is newer than the run above and has not run on 1,000 VMs. No launch failed. The
floor, measured first, was 13.28 and 8.64 s, and the launch floor 1.17 and 1.15 s.

These VMs return free memory to their host after 2 s, and touching it again is slow. Each default launch therefore
followed a pause (`--pause 5`). The `stream` launches, the second floor sample and the launches on 1,000 VMs had none.

| Case | Launches (s) | Median | Against the floor's median / best |
|---|---|---|---|
| `sparse` | 13.82, 12.69, 13.47, 12.67, 11.50, 12.21, 11.94 | 12.67 | 1.16x / 1.47x |
| `table` | 12.70, 11.69, 11.33, 12.95, 12.19 | 12.19 | 1.11x / 1.41x |
| `all` | 29.21, 34.66, 26.49 | 29.21 | |
| `sparse`, `stream` | 3.88, 4.05, 3.97, 3.96, 3.50 | 3.96 | **missed:** 3.4x the launch floor |
| `sparse`, commit fc1fe10 | 13.51, 12.89, 12.25, 13.40, 12.23 | 12.89 | 1.18x / 1.49x |
| `sparse`, baseline (32f29fb) | 22.97, 20.58, 19.10 | 20.58 | 1.88x / 2.38x |

The last two cases alternated with `sparse` launches. Commit fc1fe10 has the wireup code of the run on 1,000 VMs, and its
difference is within the noise. The root used at most 10.4 MB, and the largest daemon 285 MB (278 MB at fc1fe10).

Both runs precede a fix of late nodes' preallocation. With it, the largest daemon on one 32-core VM uses the table plus 11.0 MiB
at 2,000 x 4, and plus 10.8 MiB at 32 x 64 with a 262 MB table; 7.1 MiB of that are the shared executable. For 2,000 x 64 that
**extrapolates** to 13 to 15 MiB, or up to 18 MiB if the whole executable is mapped (`journal/table-folios.md`).

## Spawn tree

Milliseconds until the commit with 50 ms spawns, for the default policy and for two fixed trees (those of
commit 11e0983; the wide one has up to 64 children per round). In the slow cases 2% of the spawns take
another 500 ms. The real daemons share one 32-core VM; medians of 3 launches, or of 9 simulated ones.

| Nodes | Spawns | Binomial | Wide | Default | Against the better |
|---|---|---|---|---|---|
| 250, real | serial | 438 | 1,518 | 436 | 1.00x |
| | serial, slow | 933 | 1,817 | 933 | 1.00x |
| | overlapping | 407 | 171 | 164 | 0.96x |
| | overlapping, slow | 846 | 654 | 648 | 0.99x |
| 2,000, simulated | serial | 558 | 4,403 | 558 | 1.00x |
| | serial, slow | 1,557 | 4,603 | 1,204 | 0.77x |
| | overlapping | 541 | 107 | 107 | 1.00x |
| | overlapping, slow | 1,432 | 607 | 607 | 1.00x |

Serial means `--spawn-concurrency 1`; the policy does not detect a spawner that is serial by itself.

## Against other launchers

Whole-command seconds on one 32-core VM, with nodes emulated behind a mock ssh (50 ms, overlapping);
medians of at least three alternating runs. All nodes share the cores, so this measures total work.
`bench/compare_peers.py` runs this comparison.

Small jobs in milliseconds, medians of 31 runs at commit dac3e0f. The peer is the faster of Hydra 4 and 5.
"Last exit" also waits for the daemons, which the launcher does not.
"Copied" times a copy of the executable, which the page cache holds in larger pages than the linker's file.

| Job | banyan | Peer | Speedup | Last exit | Copied |
|---|---|---|---|---|---|
| 1 local `true` | 6.7 | 7.2 | 1.07x | 6.8 | 5.9 |
| 4 local `true` | 6.7 | 7.6 | 1.13x | 6.7 | 6.2 |
| 1 x 4 `true` | 61.9 | 60.9 | **0.98x** | 62.6 | 61.0 |
| 2 x 1 `true` | 63.2 | 61.0 | **0.97x** | 63.9 | 61.7 |
| 4 x 4 `true` | 62.7 | 63.1 | 1.01x | 63.6 | 62.1 |
| 8 x 8 `true` | 67.1 | 69.1 | 1.03x | 68.5 | 67.1 |
| 2 x 1 `sparse` | 64.2 | 64.2 | 1.00x | 65.3 | |
| 4 x 4 `sparse` | 70.0 | 78.7 | 1.12x | 71.3 | |

Large jobs, without AVX-512; the first two at commit c496fe2 (four rounds), the others at 47fd131. The last column
compares the times until the last rank has verified its values.

| Job | banyan (worst) | Fastest peer | Speedup | Until verified |
|---|---|---|---|---|
| 64 x 64 | 0.457 | Hydra 5: 1.41 | 3.1x | |
| 256 x 64 | 2.24 (2.29) | Hydra 5: 8.28 | 3.7x (**missed:** 5x) | |
| 2,000 x 1 | 2.43 (3.79, the VM's first run) | Hydra 5: 13.6 | 5.6x | 6.0x |
| 64 x 16, `all` | 0.227 (0.230) | ORTE: 2.40 | 10.6x | 11.1x |

Without `CAP_SYS_ADMIN`, 2,000 x 1 takes 2.7 s, or 3.1 s without user namespaces. In
memory that the VM has never touched, 256 x 64 took 6.3 s, and 11.8 s under Hydra 5. On a VM whose idle CPUs wake slowly, the
exits of 256 x 64 add up to 3 s, because the ranks queue for a kernel lock.

The lead is smaller on an overloaded host. Here the virtual CPUs waited for it 4 to 12% of the time; median (worst) of five
alternating rounds:

| Job | a2471d7 | fc1fe10 | Hydra 5 | Speedup |
|---|---|---|---|---|
| 64 x 64 | 0.92 (1.61) | 1.22 (1.50) | 2.03 | 2.2x |
| 256 x 64 | 4.63 (6.09) | 5.29 (6.70) | 11.58 | 2.5x |
| 2,000 x 1 | 3.65 (4.46) | 4.18 (5.06) | | |

An MPI program at 4 x 4 (`4x4:mpi`), median milliseconds, banyan / the library's launcher. The last column runs
from the first rank's call of `MPI_Init` to the last rank's return from `MPI_Finalize`.

| Library | Commit, runs | Whole command | Worst | `MPI_Init` to `MPI_Finalize` |
|---|---|---|---|---|
| MPICH 4 | 273d406, 3 x 31 | 109.8 / 110.1 | 131 / 122 | 41.9 / 44.6 |
| MPICH 5 | dac3e0f, 61 | 532.2 / 538.3 | 587 / 555 | 57.6 / 62.3 |
| Open MPI 4 | 273d406, 3 x 11 | 390.6 / 460.2 | 409 / 475 | 319.9 / 322.7 |
| Open MPI 5 | b7c698e, 7 | 1,665 / 1,733 | 1,696 / 1,745 | 1,187 / 1,190 |

The whole command with MPICH 4 and the last column with Open MPI are ties: series differ by up to 2% in either direction.
On the overloaded host MPICH 4 was **slower** under banyan in three of five series: by 4 to 8% for the whole command, and by 4 to 11%
from `MPI_Init` to `MPI_Finalize`.

The same at 64 x 16, in seconds; medians of three alternating runs. With MPICH the ranks spin on shared cores, runs
differ by 10 s or more, and a single run can be slower than Hydra's.

| Library | Commit | Whole command | Worst | `MPI_Init` to `MPI_Finalize` |
|---|---|---|---|---|
| MPICH 4 | f893f45 | 25.3 / 26.7 | 26.5 / over 45 | 25.2 / 26.7 |
| MPICH 5 | f893f45 | 19.4 / 27.2 | 30.4 / 27.9 | 18.9 / 26.7 |
| Open MPI 4 | b7c698e | 3.75 / 5.41 | | 3.63 / 5.05 |
| Open MPI 5 | b7c698e | 7.26 / 7.72 | | 6.73 / 6.86 |

The sparse job through the peers' own protocols; whole-command seconds, median (worst) of at least three
alternating runs at commit 7cb44e6.

| Job | banyan | Peer | Speedup |
|---|---|---|---|
| 256 x 16, PMI-1 client | 1.35 (1.48) | Hydra 5: 3.03 (3.15) | 2.2x |
| 256 x 16, PMIx client | 2.76 (2.79) | ORTE: 6.60 (9.83) | 2.4x |

## Warm launch

Whole-command milliseconds for `/bin/true` on an idle resident tree, median (range), from `bench/warm_launch.py`
or the same commands. "No launcher" executes and reaps the same processes (`floor-probe --program /bin/true`) in
alternating runs, and is the time of the slowest machine. "Signalled" adds a start signal and the results over plain
TCP, which any launcher needs.

| Job | Machines | Runs | banyan | No launcher | Ratio | Goal: at most 1.5x | Signalled |
|---|---|---|---|---|---|---|---|
| 256 x 64 | 64 one-core VMs | 13 | 471 (388-610) | 361 (319-437) | 1.30x | met | 353 |
| 256 x 64 | 64 others | 15 | 489 (419-559) | 336 (298-409) | 1.46x | met | 357 |
| 256 x 64, at once after another job | the same | 15 | 531 (460-655) | 336 (298-409) | 1.58x | missed | 357 |
| 256 x 64 | a third set of 64 | 3 x 7 | 547 (399-704) | 371 (280-580) | 1.48x | met, narrowly | 390 |
| 256 x 64 | one 32-core VM | 3 | 1,281 (1,124-1,395) | 1,377 (994-2,266) | 0.93x | met | |
| 256 x 8 | one 32-core VM | 3 | 106 (97-113) | 111 (91-146) | 0.95x | met | 110 |
| 256 x 1 | one 32-core VM | 3 x 13 | 20.8 (18-31) | 13.2 (12-45) | 1.58x | missed | 15.3 |
| 256 x 1, at once after another job | the same | 3 x 13 | 20.7 (19-31) | 13.2 (12-45) | 1.57x | missed | 15.3 |
| 256 x 1 | 64 one-core VMs | 11 | 34 (30-38) | 12 (10-19) | 2.7x | missed | 18 |
| 256 x 1 | 64 others | 21 | 43 (32-111) | 10 (7-44) | 4.3x | missed | 18 |

The first set of VMs ran 32e6172, the others 46f5fac, and the 32-core VM 4976458 (256 x 64), 0a0352b (256 x 8) and
5240cda (256 x 1). Only an idle tree has standby ranks. The local 256 x 1 takes about 1 ms
longer if the program or the working directory is not on a local root file system. With one rank per node on the VMs, the signal alone takes about all that
the goal allows, and the vote that lets no rank run unless every node has the program takes 11 to 15 ms.

| One 32-core VM | Runs | banyan | `prun` on a resident PRRTE 3 | Speedup |
|---|---|---|---|---|
| 256 x 1, `true` | 7 | 28 | 283; five runs hung | 10x |
| 256 x 1, wireup, `sparse` | 7 | 80 (79-87) | 1,420 (1,203-1,441) | 18x |
| 256 x 8, `true` | 3 | 106 (97-113) | all exceeded the timeout of 10 s | |
| 256 x 8, wireup, `sparse` | 3 | 335 (261-719) | 9,351 and 9,454; one exceeded it | 28x |

The rows for 256 x 1 are older than standby ranks.

## Failure detection

Until the last surviving rank knows, from the promise checker's records (testing).

| Fault | Setting | Worst (s) |
|---|---|---|
| Crash | network namespaces | 0.11; 0.28 during a transfer on 24 Mbit/s links |
| Machine lost, six cut off, one frozen | 512 x 4 on 64 VMs, 1% packet loss | 5.5, 5.6, 5.7 |
| Machine lost in the wireup fence; 20 cut off and reconnected | 2,000 x 64 on 250 VMs | 6.4 ± 0.2; 5.4 ± 0.5 |
| Machine lost after the wireup; 20 cut off | 2,000 x 64 on 1,000 VMs | 5.2 ± 0.2; 9.0 ± 3.8 |
| A resident root's machine cut off, and 4.5 s later its successor's | 252 x 4 on 64 VMs | 5.3 ± 0.4 |
| A resident root cut off with up to 9 of 20 nodes | network namespaces | 6.0 |
| Two roots freeze during one detection | network namespaces | 7.5 |
| An ancestor hides a failure, then the root pauses for 3 s | simulated | 9.3 |
| Two roots are lost, each just before it announces the death | simulated | 8.4; 9.7 if attached jobs run too |

In both 2,000 x 64 runs, 3 s pauses of the root and of 5% of the daemons (1.4 to 3 s on 1,000 VMs) killed no
node, and a launch with dead hosts named them, started no rank and left no process.
The partition of 1,000 VMs took 7.3 s to reach every
link; the last rank knew 12.5 s after the first link was cut and 5.4 s after the last message crossed. The end of
that injection was taken from the ranks' own records (`journal/full-scale-run.md`). On 250 VMs, separate probes timed
every link that was cut.

Idle cost in percent of a core, against a goal of 0.1. All daemons run on one 32-core VM; ranges of three
6 s samples of `bench/failure_detection.py idle --nodes N` at commit 2b69918.

| Nodes | Median daemon | Busiest daemon | Root |
|---|---|---|---|
| 272 | 0.009 to 0.010 | 0.061 to 0.069 | 0.071 to 0.075 |
| 2,000 | 0.008 | 0.075 to 0.086 | 0.097 to 0.109 (**missed** once) |

## Messages and barriers

64 x 3, on 64 one-core VMs and on one 32-core VM ("local"). Each case lasts 1 s and verifies every message.

    banyan run --spawn agent --agent-port P --key-file F --hostfile H --ppn 3 \
        --interface CIDR build/bin/banyan-traffic --interface CIDR
    banyan run --local-nodes 64 --ppn 3 build/bin/banyan-traffic

| | Medians and ranges of | Hardware |
|---|---|---|
| VMs | 3 runs of c985e42 | Speeds differ by up to 2x; the tunnelled network uses the core |
| Local | 5 runs of cf8848e | AMD EPYC with AVX-512 |

| Measure | Goal | VMs | Local |
|---|---|---|---|
| Ping-pong p50 against TCP: same node, neighbour, farthest | at most 1.5x | 0.92, 1.13, 1.32 (0.92 to 1.44) | 0.22, 0.35, 0.39 (0.17 to 0.44) |
| Bulk stream against TCP: same node | at least 70% | 246% (210 to 253%) | 244% (153 to 381%) |
| The same: neighbour, farthest | at least 70% | 80%, 83% (80 to 89%) | 108%, 104% (85 to 130%) |
| 64 B messages per CPU second of a relay | 1 million | 1.8 million (1.75 to 1.89) | 1.8 million (1.3 to 2.1) |
| Barrier p50 against four TCP traversals | at most 1.5x | 1.27 (1.04 to 1.34) | 1.09 (1.04 to 1.21) |
| p99 beside bulk against idle: farthest ping-pong | at most 5x | **marginal:** 4.0 (1.3 to 5.1) | 2.3 (1.9 to 2.4) |
| The same: barrier | at most 5x | 1.6 (1.4 to 2.4) | 1.2 (1.0 to 1.5) |
| p99 beside a neighbour's bulk stream: neighbour ping-pong | at most 5x | **missed:** 7.5 (6.7 to 7.7) | 3.0 (2.6 to 3.7) |
| The same: barrier | at most 5x | 2.1 (1.6 to 3.4) | 1.2 (1.0 to 1.4) |
| Random flood against 16 VMs | at least 3x | **marginal**; **missed** for 64 B at the default window | |
| Worst latency while a relay crashes | 1 s | 0.17 s (0.16 to 0.20) | 0.14 s (0.13 to 0.15) |

- The TCP references are not encrypted and do not poll. For ping-pong and bulk they cross the
  same hops, including those between rank and daemon.
- Without polling (953e1a0), local ping-pongs took 0.97, 1.43 and 1.59 times as long as TCP. On an oversubscribed host
  (293f286), the barrier took 2.2 to 6.1 times the traversals.
- Local TCP reached 991 to 1,283 MB/s, and its traversals took 1.8 to 2.4 ms. Other VMs of this size reach 1,490 to
  1,650 MB/s and 1.0 to 1.3 ms. Against those, dc36ad8's stream is **63 to 70%** and its barrier 1.2 to 1.6x.
- Without AVX-512 the local streams between nodes are **marginal:** 73% and 72% of TCP (54 to 106%) at c1d040a.
- A bulk stream, over plain TCP too, makes the host suspend the sending or receiving VM for up to 37 ms of every 100 ms,
  and small messages wait with it (`journal/message-tail.md`). In 32 jobs of two VMs each, with cases of 2 s, the p99 beside
  it was 8.9 times the idle one for a ping-pong (4.8 to 30) and 6.1 times for a barrier (3.2 to 15): **both miss the goal**.
  The stream reached 86% of TCP (56 to 109%).

| Case | VMs: p50 / p99 / worst (ms) | Rate | Local: p50 / p99 / worst (ms) | Rate |
|---|---|---|---|---|
| Ping-pong, same node | 0.036 / 0.12 / 9.9 | | 0.026 / 0.076 / 0.68 | |
| Ping-pong, neighbour | 2.1 / 5.2 / 7.8 | | 0.066 / 0.17 / 1.4 | |
| The same, beside a bulk stream | 7.0 / 39 / 42 | | 0.18 / 0.50 / 1.7 | |
| Ping-pong, farthest | 4.4 / 8.5 / 10 | | 0.13 / 0.26 / 1.6 | |
| The same, beside a bulk stream | 5.4 / 28 / 30 | | 0.23 / 0.51 / 6.6 | |
| Sends of 1 MiB, same node | 0.48 / 2.4 / 15 | 1,735 MB/s | 0.30 / 0.40 / 1.8 | 3,552 MB/s |
| Sends of 1 MiB, neighbour | 9.7 / 43 / 43 | 80 MB/s | 0.83 / 1.3 / 2.3 | 1,233 MB/s |
| Sends of 1 MiB, farthest | 14 / 42 / 43 | 64 MB/s | 0.86 / 1.2 / 2.4 | 1,193 MB/s |
| Barrier | 18 / 32 / 39 | | 2.4 / 6.2 / 14 | |
| The same, beside a bulk stream | 19 / 53 / 55 | | 3.2 / 7.6 / 17 | |
| 50 members fencing | 14 / 57 / 71 | | 2.2 / 5.8 / 11 | |
| Halo exchange | 6.8 / 29 / 51 | | 4.1 / 14 / 26 | |
| All-to-all, 1 KiB | 41 / 129 / 140 | | 25 / 41 / 61 | |
| Incast flood, 64 B | 390 / 582 / 641 | 0.48 million/s | 79 / 122 / 179 | 2.6 million/s |
| Zipf flood, 64 B | 35 / 464 / 708 | 2.4 million/s | 33 / 199 / 368 | 4.3 million/s |
| Random flood, 64 B | 32 / 91 / 196 | 5.2 million/s | 33 / 70 / 126 | 5.5 million/s |
| Random flood, 16 KiB | 46 / 161 / 393 | 1,587 MB/s | 29 / 77 / 186 | 2,879 MB/s |
| Random traffic while a relay crashes | 21 / 67 / 169 | 0.23 million/s | 18 / 38 / 146 | 0.33 million/s |

A flood's latency is mostly queueing: each rank keeps `--window` batches of 128 x 64 B or 4 x 16 KiB unanswered. Incast and
Zipf depend on the busiest rank's VM: their p99 ranged from 562 to 768 ms and from 397 to 562 ms.

Growth of the random floods, with `--duration-ms 5000`; runs of 1 s are slower, because rates include draining the window.
16 VMs is the median of four disjoint groups. Direct TCP with no replies grew 3.4x on other VMs.

| `--window` | 64 B, million/s: 16 / 64 VMs | Growth | 16 KiB, MB/s: 16 / 64 VMs | Growth |
|---|---|---|---|---|
| 8 (default) | 2.6 / 5.5 | 2.14 (2.07 to 2.15) | 671 / 2,003 | 3.00 (2.97 to 3.01) |
| 64 | 4.5 / 14.0 | 3.09 (3.08 to 3.13) | 829 / 2,681 | 3.16 (3.14 to 3.42) |

Mean time of one barrier on the 32-core VM, in ms (`bench/compare_peers.py 256x64:barriers`). ORTE and PRRTE
were not run at 256 x 64, where their ranks' threads exceed the machine's 32,768 process ids.

| Job | banyan | Hydra 5 | Hydra 4 | ORTE | PRRTE | Speedup (goal 2x) |
|---|---|---|---|---|---|---|
| 256 x 64, commit b4bbb39 | 28, 28, 26 | 100, 101, 102 | 113 | | | 3.6x |
| 64 x 64, commit c75bf66 | 8.6 | | 27 | 28 | 35 | 3.2x |

## One-machine figures before the measurement of 0.4.0

Release 0.3.0 (6355b8a3) and b06b9cbd alternated three times on two idle 32-core VMs, both under b06b9cbd's scripts. The first VM ran the other launchers and the full resident load, and the second the rest.
Two timeouts were too short: 70 s for the full resident load under 0.3.0, and 80 s for `bench/queue_commands.py --chain 5000`. Neither printed its progress, so the step that they had reached is unknown. An [earlier chain](queue-store.md) of 5,000 took 16 ms per job to run, which alone is 80 s.
The causes of the small regressions against 0.3.0 were not examined. Submitting 16,000 members took 3.9 s against the 2.7 s below, and a warm 256 x 1 takes 44 ms in both releases against the 21 ms above; those are different machines.

The sections below are the replaced text. Figures that name no release are of 0.2.0, except those of resident trees, queue commands and spawns, which are of builds before 0.4.0.

### Against other launchers, superseded

`bench/compare_peers.py JOB...` times the whole command on the local rig, behind a mock ssh with 50 ms of latency.
`make compare` runs `64x64` and `256x64` against Hydra 5.

Small jobs in milliseconds, loaded, 31 runs. A small job may take 10 ms longer than under Hydra.

| Job | banyan | Hydra 4 |
|---|---|---|
| `localx1:true` | 11.9 | 8.7 |
| `localx4:true` | 14.8 | 12.9 |
| `4x4:true` | 73.0 | 67.5 |
| `4x4`, `sparse` | 77.4 | 76.4 |

Large jobs in seconds, idle, at least 3 runs; the second row is streamed, and from the third on they are of release 0.1.0. With MPICH the ranks spin on shared cores, and runs differ by 10 s or more.

| Job | banyan's interface | banyan | Fastest peer |
|---|---|---|---|
| `64x64` | libbanyan | 0.66 | Hydra 5: 1.83 |
| `256x64` | libbanyan | 2.36 | Hydra 5: 8.97 |
| `2000x1` | libbanyan | 2.43 | Hydra 5: 13.6 |
| `64x16:all` | libbanyan | 0.23 | ORTE: 2.40 |
| `256x16` | PMI-1 | 1.35 | Hydra 5: 3.03 |
| `256x16` | PMIx | 2.76 | ORTE: 6.60 |
| `64x16:mpi` | MPICH 5 | 19.4 | Hydra 5: 27.2 |
| `64x16:mpi` | Open MPI 5 | 7.26 | PRRTE: 7.72 |
| `256x64:barriers`, one barrier | libbanyan | 0.028 | Hydra 5: 0.101 |

`256x64` misses its goal of 5x. On an overloaded host the lead of the first two rows falls to between 1.7 and 2.5x.

### Warm launch, superseded

`bench/warm_launch.py --nodes 256 --ppn 1 8` times `/bin/true` on an idle resident tree. "No launcher" executes and reaps the
same processes after a start signal over plain TCP. Milliseconds, local, loaded, 7 runs.

| Job | banyan | No launcher |
|---|---|---|
| 256 x 1 | 56 (41-69) | 21 (16-24) |
| 256 x 8 | 132 (126-142) | 93 (93-102) |

### Jobs on a resident tree, superseded

`bench/resident_load.py --nodes 2000 --members 5900 --commands 3000 --concurrency 200`, on 32 idle cores; the range of three runs.
Traffic and CPU time include heartbeats.

| Measure | Members of one ensemble | A command per job |
|---|---|---|
| One-rank jobs per second | 2,063 to 2,229 | 866 to 906 |
| Traffic of such a job | 0.62 to 0.64 MB | 0.86 to 0.93 MB |
| Its CPU time on the root | 0.22 to 0.24 ms | 0.60 to 0.61 ms |
| Its CPU time on a node without a job | 2.3 to 2.6 us | 4.6 to 4.8 us |

Commands have since become [5 to 18% faster](job-throughput.md#what-stands-in-the-way).

| Measure | Result |
|---|---|
| Traffic of one job on all nodes | 16 to 19 MB |
| Traffic of a cold launch of `true` | 28 MB; 38 MB with TCP/IP headers |
| Median fence of a two-node job | 0.33 to 0.37 ms |
| CPU time of another daemon meanwhile | 0.13% of a core |
| CPU time of an idle daemon | 0.09% |

### Queue commands, superseded

`bench/queue_commands.py`: seconds on four local nodes and 3 CPUs of a loaded machine, one run each.

| Queued members | 160 | 16,000 |
|---|---|---|
| `run --detach --no-wait` | 0.04 | 2.7 |
| `stop --keep-queue` | 0.02 | 0.18 |
| `start --resume` | 0.04 | 0.73 |
| `wait --any` on all | 0.005 | 0.06 |
| `kill --name` | 0.01 | 0.84 |

A chain of 5,000 dependencies is resumed in 0.84 s, and a failure passes through it in 0.55 s.

### Messages and barriers, superseded

The barrier figures here and above predate the check of each participant in `/proc`, which added 1.6 ms at 64 ranks per node on four loaded CPUs.

64 x 3; each case lasts 1 s. Release 0.1.0: 3 runs on 64 one-core VMs, and 5 on the idle local rig.

    banyan run --spawn agent --agent-port P --key-file F --hostfile H --ppn 3 \
        --interface CIDR build/bin/banyan-traffic --interface CIDR
    banyan run --local-nodes 64 --ppn 3 build/bin/banyan-traffic

The TCP references cross the same hops, are not encrypted and do not [poll](../docs/messaging.md#polling).

| Measure | Goal | Cluster | Local |
|---|---|---|---|
| Ping-pong p50 against TCP: same node, neighbour, farthest | at most 1.5x | 0.92, 1.13, 1.32 | 0.22, 0.35, 0.39 |
| Bulk stream against TCP: same node, neighbour, farthest | at least 70% | 246%, 80%, 83% | 244%, **56%**, not measured |
| 64 B messages per CPU second of a relay | 1 million | 1.8 million | 1.8 million |
| Barrier p50 against four TCP traversals | at most 1.5x | 1.27 | 1.09 |
| p99 beside a bulk stream against idle: farthest ping-pong, barrier | at most 5x | 4.0, 1.6 | 2.3, 1.2 |
| The same beside a neighbour's stream: neighbour ping-pong, barrier | at most 5x | **7.5**, 2.1 | 3.0, 1.2 |
| Random flood on 64 against 16 VMs: 64 B, 16 KiB | at least 3x | **2.1**, 3.0 | |
| Worst latency while a relay crashes | 1 s | 0.17 s | 0.14 s |

The local stream between neighbours is of this release (47 to 68%, 9 runs), which encrypts without AVX-512.

The bold figures miss their goals. The VMs' host suspends a machine for up to 37 ms of every 100 during a stream, over plain
TCP too. With `--window 64` the 64 B flood grows 3.1x.

### Spawns and replacements, superseded

`bench/respawn.py rank crash power-loss` times [`examples/respawn.c`](../docs/recipes.md#replacing-a-dead-rank-with-ulfm) with Open MPI 5 on 256 local nodes and a spare,
from the failure until a step has completed at full size. Idle 32-core machine, 3 runs.

| Failure | Seconds | Goal |
|---|---|---|
| a rank is killed | 0.82–0.92 | 1 |
| a daemon is killed | 0.76–0.95 | 1 |
| a node loses power | 5.4–5.5 | 7 |

`bench/compare_peers.py localx65:spawn 5x13:spawn` times one rank's `MPI_Comm_spawn` of 64 ranks and a reduction over them. The goal is twice the speed of the library's own launcher, and is **missed**.
Medians in seconds. Open MPI: 3 runs on 32 cores of a busy host, whose worst runs took up to 5 times as long. MPICH: 7 runs on 22 CPUs of a loaded machine.

| Library | One node: banyan | its launcher | 5 nodes: banyan | its launcher |
|---|---|---|---|---|
| MPICH 5 | 0.74 | 1.15 | 0.97 | 1.19 |
| Open MPI 5 | 1.66 | 2.75 | 3.34 | 3.34 |
| Open MPI 5 with `pml=ob1`, `btl=self,sm,tcp`, `mpi_yield_when_idle=1` | 0.62 | 0.99 | 0.84 | 0.98 |

## Launch and wireup during the development of 0.4.0

Seconds at 2,000 x 64 with default options, on one set of 250 two-core VMs with 8 nodes each. The first VM also runs the launcher. `sparse` has the median and the worst of
three launches, and each other figure is one launch. No launch failed. Release 0.3.0 collects the table, so its time hardly depends on the reads.

| Reads | 0.4.0 | 0.3.0 | Floor |
|---|---|---|---|
| `sparse` | 6.1 (6.5) | 15.9 (17.1) | 1.4 |
| `sparse`, but 256 ranks read 4,000 consecutive peers | 8.8 | | |
| `sparse`, but 16 ranks read 2,000 random peers | 11.7 | | |
| `scattered`, K = 64 | 11.0 | | |
| `scattered`, K = 150 | **20.3** | | 3.1 |
| `scattered`, K = 200; 1,000 | **21.6; 21.0** | | |
| `table` | **19.8** | 17.8 | |
| `table` through PMI-1's socket, whose `vallen_max` of 4,096 includes the NUL | 55.0 | 67.2 | |
| `MPI_Init` of Open MPI 4.1.4 with Debian's settings (`--client ompi`) | 22.2 | 98.5 | |

![Time against reads per rank](reads.svg)

In `sparse`, the tree commits at 0.9 s, the last rank enters at 2.8 s, the fence takes 1.2 s and the gets 2.1 s. The fence takes 0.5 s if the launcher has a machine of its own. The start and the gets are
limited by the CPU of the slowest VM, where 256 ranks share a core. The largest daemon uses 41 to 44 MB, against 283 MB in 0.3.0. The bold figures are up to 1.4 times 0.3.0's `sparse`;
such programs are faster with `--fence-data collect`.

One launch each of a slightly earlier build, on other such VMs:

| Job | Seconds |
|---|---|
| `sparse` and `table` through PMIx; libbanyan took 7.3 and 19.6 | 7.0, 18.2 |
| MPICH 5 at 2,000 x 8, with an allreduce and [these settings](../docs/mpi.md#mpich-5-on-many-nodes-over-tcp) | 45.6 |

The ratio to 0.3.0 depends on the VMs. On a faster set, `sparse` took 5.7 s (3.8 to 6.4) against 10.6 s (10.5 to 12.2), and K = 150 took 15.8 s against 13.0.

`sparse`, one launch each. The launcher has an 8-core VM of its own. "Bad hosts" is `--spawn-faults 48,48,320,3s` with `--spare-nodes`: 0.6% of the nodes refuse or hang, and 2% start up to 3 s late.
"Pauses" is `--pattern 'sparse --pause-interval 200'`: 0.5% of the daemons pause for 3 s before the fence.

| VMs | Job | Ranks per core | Faults | Seconds |
|---|---|---|---|---|
| 489 with four cores | 16,000 x 64 | 528 | none | 17.5 |
| | | | bad hosts | 20.4 |
| 250 with two cores | 16,000 x 8 | 256 | none | 6.6 |
| | 15,872 x 16 | 512 | bad hosts, pauses | 19.4 |
| | 16,000 x 64 | 2,048 | none | 45.9 |

In the first two rows, about 10 s are the transfer of 2.1 GB to the backup, over a link that carries at most 280 MB/s.
