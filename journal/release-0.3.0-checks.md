# Checks of release 0.3.0

All on one 32-core machine.

## 2,000 local nodes

At 9173568, idle, one launch each, with `--spawn-delay 50ms --spawn-concurrency 1` and every value verified. The kernel's 32,768 process ids and one
store per node keep this machine from 64 ranks per node.

| Ranks per node | Pattern | Fence | Result |
|---|---|---|---|
| 2 | `all` | default, collected | 7.1 s |
| 8 | `sparse` | default, collected | 28.4 s |
| 12 | `sparse` | `--on-failure abort`, streamed | Refused: the table exceeds a node's default share of the machine's memory |
| 12 | `sparse` | the same, with `--store-limit 128M` | 16.2 s |

At b30ba04 the first two rows took 6.5 s and 17.4 s.

After the [fixes of the transfer](bugs/death-restarts-fence-transfer.md), one launch with 4 ranks per node, the pattern `all` and the default fence verified every value
and finished in 14.6 s, with no resent message. Other work ran beside it, at a load average of 114.

## The promise checker at 2,000 nodes

`full_size_scenarios.py` at a4e42999, idle, with 100 network namespaces and one rank per node, one run each. The figures are the slowest death or fence error.

| Fault | Cold | Resident |
|---|---|---|
| 100 nodes cut off; this missed the wireup fence, so the test now asserts that it hits | 4.5 s | 4.1 s |
| The same with 24 Mbit/s per host and for the root, to lengthen that fence | **Failed:** "the root daemon was silent for 8 s" | **Failed:** no successful fence within 30 s |
| 20 daemons frozen just after a fence | 4.6 s | 4.4 s |
| 3 s pauses of the root and of 100 daemons, then 100 nodes cut off and reconnected | 4.8 s | 4.1 s |
| A launch with a dead host | 125, named, no strays | The same |

That scenario passed at 200 nodes, and in one cold run without the fault. The two failures were [a bug that is now fixed](bugs/death-restarts-fence-transfer.md).

## Simulations

- At 1b5418d, 192,000 fresh schedules of all cases had no violation, nor had 202,560 at b30ba04.
- At 9173568, `resident-pause` seed 62000034 exceeded its limit of 365 connections. A node pauses while the tree stops, and its subtree looks for a root among
  nodes that have exited. Release 0.2.0 does that too, but stays within the limit. The likely addition is that a refused node now asks up to eight others. Open.
- At a4e42999, 1 of 200,714 fresh schedules failed: `resident-pause` seed 93500028, another pause during `stop`.
- Near a4507e50, 1 of 199,434 failed: `resident-pause` seed 116100012, again a pause during `stop`.
- At 1b5418d, `tools/mutate_core.py` caught 35 of 36 planted bugs. "Let a fence succeed before its confirmation is committed" first shows at seed 674, so it now gets 2,000 seeds.
- At c03fb5d7 it caught 36 of 36.

## Repeated system tests

After [CI's failure](bugs/forked-command-misses-signal.md), the system tests of a09dfce3 ran six times with the release build and twice with each sanitizer, on a loaded machine.
None failed. Nor did one run per build at 25d20399 and at ede847d1.

## Soak

The independent tester of the operator's tools ran `bench/soak.py` at a09dfce3 for 150 s: 1,656 members, 13 faults, no violation.

## Not yet done

- The dense readers' byte limit is [still loosened](review-of-changed-tests.md).
- No independent tester was given these fixes to break: the unreadable wrapper, the last six of PMIx events and aborts, small segments after the root's silence,
  and the second versions of the lossy bypass, `PMI_Abort`, refused puts and user 65534. Nor the last changes to core dumps, `--detach` and `SLURM_CPUS_PER_TASK`.

- No independent tester has completed a run against these fixes: 536-byte segments, the unmapped PMIx user, the repeated `SIGHUP`, and the first cause after a failover.
- Since the runs above, membership has changed (the probes of a refusing node). It got 9,600 fresh schedules, not 200,000, and no run of `tools/mutate_core.py`.
- 2,000 Slurm daemons under load or with a pause of the root, and the tests on 2 cores.
