# The resident tree's clients

## Problem

One root had one launcher, on a socket pair. A resident tree needs many, from any machine, that
cannot delay each other and that find the root after it has moved.

## Decisions

The alternatives here were considered, not built.

- **The launcher is reused.** A relay in its event loop joins its socket pair to a TLS link.
- **The tree file never changes.** Rewriting it after a failover needs a shared file system, and
  invalidates copies. It lists every node, and a client asks them where the root is.
- **The launcher shapes a job, and the root chooses its nodes.** Placing on the free slots in the
  launcher would race with other launchers, and make ranks per node depend on the load.
- **A job that does not fit waits**, in strict order. A refusal would put a retry loop in every
  workflow. The queue is not replicated, so `run --detach` returns only once the job has started.
- **Output is paused per job** by an announcement. That alone would bound the root's queue only by
  time, so the root also withholds the lane's acknowledgements until the job's nodes have voted.
- **Status uses reports, not a ballot**, because a frozen node blocks a ballot. Cold jobs are found
  by an abstract socket, which leaves no file.

## Measurements

`bench/warm_launch.py` at fe161f0, `/bin/true`, one quiet machine with 32 cores. Median (range) of 5
runs, in ms. "Whole" includes the exit of the processes, on both sides.

| Nodes x ranks | Started | Floor | Ratio | Whole | Floor | Ratio |
|---|---|---|---|---|---|---|
| 256 x 64 | 810 (781-897) | 1,234 (1,090-1,370) | 0.66 | 990 (941-1,361) | 1,537 (1,357-1,645) | 0.64 |
| 256 x 1 | 39 (30-42) | 15 (14-23) | 2.49 | 46 (40-63) | 25 (22-40) | 1.87 |
| 1,024 x 1 | 89 (82-105) | 50 (46-51) | 1.77 | 98 (92-126) | 70 (67-73) | 1.41 |

The ratio is below 1 at 256 x 64, so the probe is not a true lower bound for this job. One difference:
it keeps all its processes alive at once, while `true` exits during the launch.

With one rank per node the goal of 1.5 is missed. In a profile of 256 x 1 on a busy machine, 13% of the
samples waited for a kernel lock in `waitid` and `prctl`, which emulated nodes share, 9% were in the
`munmap` of the unused store, and 6% in `send`.

## A floor with the same processes

That floor ran another program, which did not exit. `floor-probe --program /bin/true` now executes and reaps
the same processes with the same environment, and is compared with the whole command. The changes of
rank-start.md and the omission of records for attached jobs took 256 x 1 from 30.3 to 27.9 ms on a quiet
machine, against floors of 12.0 and 13.7 ms.

That size misses the goal, which allows 7 ms for everything but the processes. The launcher alone needs
about 5 ms until its job is admitted. The daemons' event loops take 1.7 ms of CPU time per node, down from
2.6 ms; no function or system call has more than a tenth of that. Two other designs, on a busy machine
(whole command, medians of 15 runs, two series):

| Design | 256 x 1, local | 256 x 1 on 64 VMs, 7 runs |
|---|---|---|
| Prepare vote, radix 8 (kept) | 52.5, 57.5 ms | 42.1 ms |
| Radix 16 | 53.0, 61.1 ms | |
| No prepare vote: a node starts its ranks after its own checks | 47.4, 55.4 ms | 36.7 ms |

The last would keep P1 and save 2 to 5 ms, which does not reach the goal. It would also run ranks, with their
side effects, in a job whose program is missing on one node. It was a patch of three lines, and was not landed.

standby-ranks.md has the later work on both sizes.

## What went wrong

- **`prun` hung from 128 nodes on**, and the emulation was suspected. A flat routing tree, no tree spawn,
  `--stdin none` and waiting for `DVM ready` did not help. It depends on the program: `true` and `hostname`
  hang at random, while `sleep 1` and ranks that fence did not hang once. PRRTE's pull request 2713 describes
  two races with processes that exit at once. A hung job kept its slots, which failed all later ones; the
  benchmark now lets PRRTE oversubscribe.
- Seven trees were resident together in one comparison on one-core VMs, and all launches were slow. Time one
  tree at a time.
- `prun` exits with 0 after a failed launch, which the benchmark first counted as a run of 41 ms.
- Failure detection lists a node as suspect until its first report. Status therefore showed healthy
  nodes as suspects, and the queue avoided them. Both now use only the nodes that are being probed.
- The leak test counted descriptors while the last job's were being closed, and saw up to 2 more or
  fewer. It now takes the minimum of 10 samples, and allows no growth.
