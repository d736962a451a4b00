# Jobs per second on a resident tree

## Problem and limit

At 2,000 local nodes a one-rank job cost 2 MB and 23 ms of CPU time, of which the job itself takes about 4 ms: 3 in its daemon and 1 in `true`. So 32 cores could run 8,000 such jobs
per second. The root's main thread took 0.42 ms for each, which allows 2,400. The rest was the [replicated log](replicated-log.md), which has two costs:

| Cost | Before | Least possible |
|---|---|---|
| Bytes | 910 per job on every node: 16 updates of 4.9 KB in all, in LZ4 segments | about 50 (id, secret, result) on half of the nodes |
| Batches | by estimate 4,100 packets and 0.4 s of CPU time each, whatever their size | two per job in series, shared by any number of jobs |

A confirmed submission or result must survive any minority, so it must be on half of the nodes. A node's work therefore cannot be zero, only shared and small.

## Measurements

`bench/resident_load.py --nodes 2000 --members 5900 --commands 3000 --concurrency 200` on 32 idle cores. Each column's range is that of three runs, which alternated with the first column's build.
The second column's commands came from one `xargs`, which was itself a limit, so they are left out.

| | Before (666033a2) | Streams, window, placement | All (db291c58) |
|---|---|---|---|
| Members per second | 801 to 903 | 1,755 to 1,885 | 2,063 to 2,229 |
| Traffic of a member, MB | 2.04 to 2.08 | 0.80 to 0.83 | 0.62 to 0.64 |
| Its packets | 220 to 231 | 88 to 98 | 70 to 75 |
| Its CPU time on the machine, ms | 22 to 24 | 10.8 to 11.3 | 8.8 to 9.2 |
| on the root, us | 405 to 467 | 264 to 296 | 217 to 240 |
| on a node without a job, us | 8.1 to 9.2 | 3.2 to 3.5 | 2.3 to 2.6 |
| Commands per second | 360 to 446 | | 866 to 906 |
| Packets of a command's job | 474 to 561 | | 153 to 162 |
| Its CPU time on the machine, ms | 58 to 69 | | 23 to 24 |
| Traffic of one job on all nodes, MB | 28 to 38 | 21 to 22 | 16 to 19 |
| CPU time of an idle daemon, % of a core | 0.088 to 0.093 | 0.090 to 0.094 | 0.090 to 0.094 |

With 16,000 members and 500 concurrent commands, the last build gave 2,046 to 2,110 and 901 to 937 per second. The CPU times include the heartbeats.

## Changes

| Change | Its own gain |
|---|---|
| Zstandard streams across batches | On one recorded log: 910 bytes per job with LZ4, 770 with LZ4HC, 480 with Zstandard per batch. As streams, 378; and 456 for a command's job, whose environment alone had taken 1,760. |
| The submitter's window counts only a member's own bytes | 512 members per commit instead of 80 |
| The limit on bulk updates counts compressed bytes, so changes are encoded before their batch | 768 KiB per batch instead of 256, and no more bytes ahead of a death |
| Placement on one node in one pass; the suspects are kept for 20 ms | Both were a tenth of the samples of the root's main thread, and the query blocked its main thread once per job. |
| Group commit | With the next row: a command's job takes 155 packets instead of 520. Not measured apart. |
| A job on one node starts without a commit | Two commits in series instead of three |
| Keys with the id's bytes instead of its digits | With the group commit: 0.80 to 0.63 MB per member |
| `run` parses the tree file's nodes only when it needs them | Half of the command's samples. Before that, nlohmann's callback parser had taken quadratic time. |

## Wrong guesses

- The lead was that starts need leases of queued members, so that they need no commit. With 6,000 slots a slot's turnaround is no limit; the submitter's window was.
- After the first column, commands had gained nothing, although their bytes had halved. Batches followed each other without a gap, one per 7 jobs, and 25 of the 32 cores were busy.
- The first rule for the group commit was a fixed delay per update, 30 us. On paper it has no effect until the rate is near its inverse, because the delay overlaps the commit. A multiple of the
  commit's own duration adapts: by calculation it adds at most 4 ms where a commit takes 1 ms.
- Deferring the tree file's nodes at first skipped their validation, which a test requires. A checksum now shows that they are as `start` wrote them.

## Designs that were not built

| Design | Why not |
|---|---|
| Send a batch to 10 of the root's 16 subtrees, and to the others every 0.2 s | At one batch per 70 ms it saves a quarter of the log's packets and no byte. Two silent heads would delay every commit. |
| An erasure code, 32 of 255 fragments by node | Leaves would store 1/32, but get as many packets. Each death would need the whole log encoded again before it counts. |
| Nodes keep their results until a lazy batch | `wait` and the launcher confirm each result at once, and a node may be in the lost minority. |
| Derive a run's spec and events from its entry | Leaving those records out of the recorded log saved 35 bytes each, of 378. |

## What stands in the way

**Commands reach 900 per second, not 2,000.** Their 23 ms are about 8 for the log, 4 for the node, 2 for heartbeats and 9 for the command, as estimated from packet counts and profiles. The command has no function over a tenth:
two forks (relay and log sync), page faults, option parsing, and copies of 2,000 host names. The root takes 0.6 ms, which alone allows 1,700; its largest part is sending those names, 48 KB.
The next design is one command that submits many different jobs, or a description without the hosts when the tree file has them.

**Second design: a command whose cost depends little on the tree.** The root sends the hosts as runs (`encode_host_list`), and the command copies them less often.
A command also waits 0.4 s for a root that has accepted its connection. Before, it parsed the tree file's nodes and opened TLS links after 0.1 s, which made a busy root's machine busier.
The three changes were measured together: 4,000 commands at 2,000 nodes, on 32 idle but slower cores than above, in three alternating runs.

| Concurrent commands | Per second, before | After | CPU time of the command, ms, before | After | Of the root, us, before | After |
|---|---|---|---|---|---|---|
| 200 | 650 to 740 | 762 to 869 | 10.3 to 11.5 | 9.0 to 9.6 | 592 to 669 | 554 to 590 |
| 500 | 695 to 840 | 787 to 944 | 12.8 to 16.0 | 9.8 to 11.4 | 596 to 665 | 562 to 627 |
| 1,000 | 698 to 830 | 782 to 868 | 15.4 to 18.7 | 12.0 to 13.3 | 602 to 704 | 611 to 625 |

That is 5 to 18% by the medians, and **the goal is missed**. The guess that the names were the root's largest part was wrong: they were under a tenth. A local command makes no TLS handshake.
2,000 per second leave 16 ms of the machine and 0.5 ms of the root per command, and it takes 24 and 0.56.

| What remains | Measurement |
|---|---|
| The root's main thread | On 22 loaded CPUs it ran for 0.6 ms per command and waited 0.9 ms for a CPU, which together were 85% of the wall time. Of its samples, 17% wake commands and 16% are in `malloc`. |
| Three processes per command | On a tree of 2 nodes a command takes 6.6 ms and 479 page faults; `banyan --version` takes 2.5 ms and 249. Relocating the static PIE is 12% of the samples, and the two forks 7%. |

No further tuning of one process per job reaches the goal. One command that reads many different jobs would, as members do; it was not built.

**A node without a job** still spends 2.4 us on each, or 0.5% of a core at the full rate.

**A new root** needs 0.5 s to load 32,000 entries, as before (0.40 to 0.47 s then, 0.49 to 0.52 s now with the queue store; three crashes each, on loaded CPUs). That limits the queue to 16,384 jobs.

## Tests

The planted bug "acknowledge a report before its commit" had survived because nodes repeat failures to a new root. They do not repeat warnings, so the simulator's ranks now issue one each, and
the result must have it. That catches the bug within 32 seeds.

204,600 fresh schedules of the `admission*`, `failover*`, `resident*` and `attached*` cases ran from seeds 310,000,000, 320,000,000 and 330,000,000, the last 117,700 on 874329f0. Two failed:

| Schedule | Finding |
|---|---|
| `admission` 320201606 | A node's delayed refusal displaced the loss of another node as the job's cause. Fixed. |
| `resident-bound` 330000505 | 9.73 s, which is within the derived 9.9 s but not the case's 9.5 s. After an outage the root stops receiving, the nodes reject the first candidate, and the second starts 1 s later. Not fixed. |

22 planted bugs of the log, the queue and the job protocol were run, and all are caught.

With real processes, 16,000 members on 200 nodes each ran once and kept their status through 18 crashes of the root.
