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

The promise checker's fault runs at 2,000 nodes have not been repeated.

## Simulations

- At 1b5418d, 192,000 fresh schedules of all cases had no violation, nor had 202,560 at b30ba04.
- At 9173568, `resident-pause` seed 62000034 exceeded its limit of 365 connections. A node pauses while the tree stops, and its subtree looks for a root among
  nodes that have exited. Release 0.2.0 does that too, but stays within the limit. The likely addition is that a refused node now asks up to eight others. Open.
- At 1b5418d, `tools/mutate_core.py` caught 35 of 36 planted bugs. "Let a fence succeed before its confirmation is committed" first shows at seed 674, so it now gets 2,000 seeds.

## Not yet done

- The promises that the documents narrow have been corrected where they contradicted each other, but not all have been compared with the brief.
- The dense readers' byte limit is [still loosened](review-of-changed-tests.md).
- No independent tester has tried the fixes of concurrent groups' reservations, launch links' segments, the outbound firewall, the root as a relay, the unreadable wrapper,
  the seven in `tests/reproducers/queue` of `wait`, `status`, submissions and the log, or the last six of PMIx events and aborts. Those of log rotation, the order of failures and Slurm were only read.
