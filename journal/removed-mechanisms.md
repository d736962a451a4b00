# Which optimizations pay for their lines

## Problem

Goals of a millisecond on one `true` had bought mechanisms that no user notices. The rule since: a mechanism goes if by
itself it gains under 5% on the main job, and under 20% on anything else that users wait for.

## Removed

The gains are those of the journal entries named, which measured each alone.

| Mechanism | Gain | Last commit that has it |
|---|---|---|
| AES-GCM from Intel's ipsec-mb, through symbols that it does not declare | not above the noise of the main job (fence-data.md) | 02ba90d |
| An OpenSSL provider that lists only our algorithms | 1.3 of 17.3 ms on one `true` (startup-cost.md) | 02ba90d |
| `MADV_COLLAPSE` on the executable | 2.1 of 13.8 ms on one `true` (small-jobs.md) | 02ba90d |
| A fixed load address | 0.3 to 2 ms on one `true` (small-jobs.md) | 02ba90d |
| Polling in a launch's first second | 0.5 ms on 4 x 4 `true`, 3 of 110 ms with MPICH (small-jobs.md) | 5aab944 |
| Skipping the nodes of the tree file by a text search | 1 ms per 300 nodes of a warm launch | 4d66e37 |
| Serving rank protocol version 1 | | 1cb3823 |

standby-ranks.md has the removal of standby ranks, `local_path` and `wakeup_preemption`.

The first five rows and standby ranks together: one local `true` took 9.9 ms against 7.7 ms at 0ba720e and 8.5 ms under
Hydra 4 (101 alternating runs, on the machine described below).

## Measured and kept

Each was switched off alone at run time, in a build of 990f1e1 with an environment variable at the place where the
mechanism is created. The 32-core VM was shared with compilers at idle priority and with tests, at a load average of 100 to 240,
so the variants alternated and CPU time is given too. Medians, with ranges.

| Mechanism | Workload | Runs | With | Without | Per CPU second, with / without |
|---|---|---|---|---|---|
| Payload slots | 4 x 3, `bulk_local`, MB/s | 7 | 1,088 (878-1,215) | 751 (679-1,203) | 536 / 407 |
| | `bulk_neighbour`, MB/s | 7 | 381 (338-421) | 304 (223-342) | 189 / 158 |
| | `random_16k`, MB/s | 7 | 813 (768-836) | 748 (729-807) | 122 / 113 |
| Send ring | 4 x 3, `random`, million/s | 7 | 3.80 (3.50-4.00) | 1.68 (1.54-1.79) | 0.47 / 0.16 |
| | `incast`, million/s | 7 | 2.50 (2.27-3.88) | 1.26 (1.10-1.47) | 0.53 / 0.17 |

| Mechanism | Workload | Runs | With | Without | The job's CPU time, with / without |
|---|---|---|---|---|---|
| Barrier page | one barrier at 32 x 64, ms | 7 | 9.4 (8.8-11.5) | 12.1 (10.8-14.4) | 7.3 / 8.4 s |
| | at 64 x 3, ms | 7 | 5.3 (4.7-6.7) | 5.5 (4.8-6.7) | 2.2 / 2.2 s |
| One local node | one `true`, ms | 101 | 9.9 (7.0-17.2) | 15.9 (11.9-23.2) | 11.0 / 20.4 ms |
| Private tmpfs | wireup `table`, 256 x 16, s | 5 | 1.21 (0.99-2.85) | 1.59 (1.41-3.21) | 27.6 / 32.1 s |
| | 128 x 64, s; load average 1,000 | 4 | 4.9 (3.4-10.4) | 8.1 (4.8-11.8) | 29.3 / 30.3 s |

- **Payload slots** are the closest call. The guess was that they would go, since message-latency.md saw no gain between
  neighbours on a quiet machine. Here a stream is 25% faster between neighbours and 45% on one node, and the goal of 70% of TCP,
  which is met narrowly, has no room for their loss.
- **The send ring** doubles the rate of small messages.
- **The barrier page** gains nothing with three ranks per node, 22% with 64, and 33% at 256 x 64 on an idle machine (barrier-page.md).
- **One local node** saves 38% of the shortest job. Without it that job would be 7 ms behind Hydra, within the 10 ms allowed, so
  it stays only by the 20% rule, and because such a job opens no port of the tree.
- **The private tmpfs** gains over 5% on the main job. The wall times at 128 x 64 say little, and the CPU times there differ by only 3%.

## Not merged

The mesh's resends and the message streams' resends repair different losses (`core/messaging/node_streams.hpp`), and the four
multi-hop routings have different constraints (`core/messaging/routes.hpp`). No merged form was built.

The `sed` patch of flatc's output is gone. FlatBuffers does not check that a vector's 8-byte elements are aligned;
`has_aligned_vectors` now does, from the generated type tables. Specializing the verifier's member template was rejected,
because it needs a list of types and depends on the library's release.

## A cost that the earlier entries had not shown

ipsec-mb did not matter to the main job, but it does to one bulk stream on a CPU with AVX-512. Between two local nodes the stream
fell from 675 to 529 MB/s, beside TCP's 946 and 903 (medians of 13 alternating runs at a load average near 50). In profiles
AES-GCM went from about a tenth of the daemons' time to 23%. CPUs without AVX-512 never used the library. OpenSSL has had its
own VAES code since 3.1; that was not measured here.
