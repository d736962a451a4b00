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
`munmap` of the unused store, and 6% in `send`. Not tried: creating the store on first use, and sending
a job's replicated record fewer times.

## What went wrong

- **No comparison with `prun` at 256 nodes.** On a resident PRRTE it mostly did not return within 3 to
  11 s from 128 nodes on. A flat routing tree, no tree spawn, `--stdin none` and waiting for `DVM ready`
  did not cure that, nor did removing banyan's tree; the cause is unknown and may be the emulation. On a
  busy machine it took 3.8 times as long as banyan at 32 x 1. Its one complete run at 256 x 1 took
  737 ms, where banyan's medians in other runs were 44 to 79 ms.
- `prun` exits with 0 after a failed launch, which the benchmark first counted as a run of 41 ms.
- Failure detection lists a node as suspect until its first report. Status therefore showed healthy
  nodes as suspects, and the queue avoided them. Both now use only the nodes that are being probed.
- The leak test counted descriptors while the last job's were being closed, and saw up to 2 more or
  fewer. It now takes the minimum of 10 samples, and allows no growth.
