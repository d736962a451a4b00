# Baseline

Tag `baseline` is commit `32f29fbf1544140da8cafe65fe052c42a9c8ed34`: the `collect` fence over one
pipelined binary tree. Times are seconds from `bench/wireup.py` with `--spawn-delay 50ms
--spawn-concurrency 1`: from the launcher's start until it learns that the last rank has verified its
reads.

## 256 x 64 on 32 one-core VMs, 8 nodes each, through `banyan agent`

Five launches per pattern, none failed. The network is tunnelled and uses the VMs' cores.

| Pattern | Median | Worst | Tree committed | Ranks started | Fence completed |
|---|---|---|---|---|---|
| `sparse` | 5.46 | 6.31 | 0.59 | 2.66 | 5.25 |
| `table` | 5.38 | 5.62 | 0.60 | 2.32 | 5.12 |
| `all` | 13.73 | 14.16 | 0.61 | 2.41 | 5.24 |

## One 32-core machine

Two launches per pattern, while the machine also ran builds and other tests. These show that the
sizes verify; they are not timings to compare with.

| Size | `sparse` | `table` | `all` |
|---|---|---|---|
| 256 x 64 | 16.5, 17.8 | 19.0, 20.3 | 17.2, 26.7 |
| 2,000 x 4 | 9.9, 20.2 | 10.5, 31.9 | 31.0, and one launch killed at the driver's 60 s timeout |

## What failed on the way: false deaths under `all`

On the VMs, 512 ranks spin on one core for 8 s, and healthy nodes were declared dead.

| Attempt | Failed launches of `all` |
|---|---|
| Heartbeats on their own thread, default priority | 4 of 5 |
| That thread with a 100 us time slice (`sched_setattr`, commit `ea08199`) | 5 of 5 |
| Ranks at nice +15 when there are over 16 per CPU; agent without `CAP_SYS_NICE` | 0 of 5 |

The first guess was wake-up latency. The likelier cause is CPU share: 1/512 of a core is 0.2%, which
was about an interior daemon's idle cost, and a suspect must also answer its probers' handshakes.
