# The backup's life cycle

## Problem

A streamed value was durable at its fence's success, and never repaired. Testers then lost confirmed values in three ways: the backup died, was once silent for 8 s, or was congested, and a quarter of the nodes failed
at any later time. Each node judged the backup alone, and each verdict was final.

## Invariant

Each contribution is in the backup and on a live node, its primary. Whichever is lost is restored from the other (`StreamRepairer`). No state of the backup is final (`BackupLink`), and only a get that waits ends a job.

## Options

Only the chosen ones were built, so the others have estimates and no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| The backup dies | The launcher starts another with the same port and incarnation. A closed link makes a node offer its uploads again, which was already idempotent | A new address: it needs an announcement that survives failovers |
| | | Collecting at once: 524 GB at 2,000 x 64, and impossible where the table exceeds a store. It remains the fallback |
| | | The tables in a memfd that the launcher holds, so that a death loses nothing: shared memory lacks the huge pages that the upload's speed needs, and an OOM kill would free nothing |
| The backup is silent | It is kept. One node probes it, and after 8 s the root has all nodes collect the table | Killing it: it may hold the only copy, if nodes have died meanwhile |
| | | A probe from every gateway: 8,000 per second at 16,000 nodes |
| All holders die | A pseudorandom substitute pulls the contribution. It changes only when it dies | The owner's index modulo the live count: every death would move every copy |
| A replaced backup lacks a value | It says so, and the reader asks the substitute | Silence: a reader could not tell a lost value from a slow backup |
| The replies' window | 2 MiB or 200 ms, and 512 KiB while a link retransmits | A fixed timeout for idle links, which failed ([the bug](bugs/congested-backup-counts-as-silent.md)) |

## Measurements

Local nodes on four CPUs of a machine that others saturated. The repair lasts from SIGKILL until the new backup has read as many bytes as the first.

| Job | Table | Three repairs in a row | 16 gets per rank after a later loss of 75% |
|---|---|---|---|
| 64 x 1 | 8.5 MB | 0.11, 0.14 and 0.21 s | 0.22 s |
| 500 x 4 | 263 MB | 0.40, 0.42 and 0.42 s | 3.4 s |

A whole `sparse` launch of 256 x 8 with `--fence-data stream`, alternately: 4.89, 5.03 and 5.03 s with 0.4.0, and 4.80, 5.71 and 5.12 s now. Nothing was measured on several machines.

The simulator's case `stream-backup-fault` passed 240 seeds. Without the repeated uploads it fails at the fifth.

## What remains

- A frozen backup is [now replaced](bugs/frozen-backup-is-not-replaced.md), unless it may have the only copy of a value. [Any holder](bugs/silent-owner-delays-backup-repair.md) uploads, and no longer the primary alone.
- A substitute is a single copy. It is skipped if its store cannot spare the space.
- A value whose holders die within the repair is lost.
