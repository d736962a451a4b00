# One complete copy on the launcher's host

## Problem

A streamed value had 16 copies until a background transfer completed the table. The loss of every fourth of 64 nodes just after the fence took all
copies of some values, and ended the job (`stream_loses_values_with_all_holders`). So the default collected in every job that can outlive a death:
524 GB at 2,000 x 64.

A job may continue on one node, so no placement or code among the nodes suffices. The copy must be on every node, or on a host whose loss ends the
job anyway.

## Invariant

A streamed fence of a job that can outlive a death succeeds only when the backup has every contribution. Nothing is repaired afterwards.

The simulator's case `stream-mass-failure` checks it with the daemon's own `BackupServer` and `BackupClient`, and now also bounds every get by 10 s.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who dials | Each node, 0.2 ms apart when the job is added. A listener drops the oldest of over 256 handshakes | The backup: it would need the root to tell it each run's nodes |
| A mesh member, or links of its own | Links of its own. The node table is fixed, and an attached job's launcher comes later | The mesh's relays would carry values through the root |
| Storage | A `JobStore` per run. A block that several fences carry is stored once, and the record parser and huge pages are shared | |
| Pacing | The backup grants slices within a window of what arrived in the last 50 ms, at least 2 MiB | A fixed window: 2 MiB at the 50 ms that a loaded node takes to answer is 40 MB/s |
| The backup is full or unreachable | The vote says so, and the root repeats its request without `can_stream`. The job's later fences collect at once | Deciding before the fence: memory and reachability can change |
| The backup dies | Nothing, until a get needs it. Then the job ends with a message | Ending the job at once: 16 copies remain, and most jobs lose no node |
| When a get uses it | All holders are dead or suspected, or the reader suspects four live nodes | At the first silence: false suspicions are common under load, and would all go to one host. Only after all 16 holders: each silent node costs 0.1 to 0.2 s, and a sequential reader meets thousands |

The 16 holders stay, because the fetch routes are built on them. Their number now affects only speed.

## At a million ranks

The fence took 10 of 20 s on 489 four-core VMs, with every machine 90% idle. A profile of the launch host showed 6.6 s of first touches in the backup's only thread,
and the first guess was that those were the limit. The host's samples refute that:

| Launch | The backup's thread | Received |
|---|---|---|
| Cold memory, after the preallocated part | 90% busy | about 220 MB/s |
| Warm memory, all allocated after 1 s | 35% busy | about 215 MB/s |

So the limit is the path into that VM, which carries 280 MB/s of plain TCP: **7.5 s for 2.1 GB**. It is saturated from the first entries on, so earlier uploads would gain under a second.

| Change | Its own effect |
|---|---|
| Anonymous huge pages, which up to eight threads populate ahead of the writer | The event loop no longer allocates. It matters on a link above 0.3 GB/s, the rate of one thread's first touches there |
| A gateway holds its offers while one is unanswered; the backup grants up to 1 MiB per link at once, and sends a link's receipts together | In a unit test with groups of eight, under 2.5 packets to each gateway instead of 9.8 |
| A grant that one of two intervals later has overtaken leaves the window | With a quarter of 256 gateways paused, all others' uploads end within 0.6 s, when 45% had before |

| Not built | Why |
|---|---|
| Several receiving threads | Decryption and copies took about 1.1 s of the 10 |
| A success before the backup is complete, with the upload beside the gets | It is the only way below 7.5 s, but the loss of all 16 holders in that time would end the job |
| A common part of the table on every node, and only the rest in the backup | 33 nodes share 71 MB/s, so 10 s move 1% of the table |
| No backup where any death ends the job | Already so with `--on-failure abort` and in MPI jobs. A libbanyan job outlives deaths by default |

## Packets on the backup's link

The backup's host received 220 MB/s where plain TCP gave it 280, so I captured its packets. The test bed is three network namespaces with an MTU of 60,000: the launcher, a router that queues at 200 Mbit/s,
and 64 gateways with 8 contributions of 130 KB each. That is 66.6 MB of values, or 1,110 full packets. Three alternating launches each; every row adds one change:

| Change | MB received | Of which duplicates | Packets in | Bare acknowledgements out | Other packets out |
|---|---|---|---|---|---|
| Before | 71.5 to 72.0 | 6.4 to 7.1% | 1,729 to 1,820 | 1,072 to 1,154 | 398 to 435 |
| A receive buffer of 2 MiB from the start | 68.4 to 68.6 | 2.2 to 2.6% | 1,718 to 1,738 | 1,173 to 1,190 | 368 to 397 |
| A gateway offers its group once it is complete, and later offers join their link's position in the queue | 67.4 to 67.5 | 0.9% | 1,614 to 1,653 | 1,019 to 1,061 | 319 to 341 |
| Delayed acknowledgements after each grant | 67.5 to 67.7 | 0.9 to 1.3% | 1,591 to 1,631 | 694 to 735 | 312 to 326 |

**The duplicates were loss probes.** A new link has measured the round trip of an empty queue, and its first burst waits 100 ms in a full one. The probe sends new data if the receive window allows it, and
otherwise repeats a segment. The kernel's first window of 64 KiB allowed none, and also cut the first segments to 32 KiB. Plain TCP, with 8 MB per link, hardly pays for either.
`net.core.rmem_max` caps the buffer; at the 208 KiB of older kernels the window is still three times the default.

On 250 VMs at 4,000 x 64, two launches each, the launch host received 545 MB instead of 561, and half as many duplicates. Its rate was 265 to 330 MB/s with either version, so the gain there is 3%.

Receipts also went out every 50 ms during a burst. They now wait for the link's last upload to the fence, or 1 s. That was seen in single flows, and not measured by itself.

Wrong guess: that the format wastes bytes. A value of 2,048 bytes takes 2,072 with its header and a short key, and frames and TLS add 0.4%.

## Paused daemons

15,872 x 16 with bad hosts and pauses took 19.4 s on 250 VMs, and I suspected that a paused gateway or parent holds up the uploads. With default limits it does not:

| Launch | Without pauses | With pauses of 3 s |
|---|---|---|
| Simulated with costs: 16,000 nodes, 33 per machine, links slowed to an upload of 5 s. From the first rank to the fence's return, with 0.5% paused and a child of the root | 5.64 s | 5.66 and 5.88 s |
| 1,024 local nodes in groups of 16, bad hosts, 2.5% paused. From the last entry to the fence's end | | 0.18 s |
| The same with `--store-limit 40M` | 2.8 and 3.0 s | **2.8 and 3.0 s** |

In the last row a gateway's copies exceeded what a refused fence may leave behind, so it pulled nothing before the last entry, not even its own group's contributions. It now pulls those, which are a sixteenth
(`PausedGatewayDelaysOnlyTheUploadsOfItsGroup`: 252 of 256 contributions are stored during the pause, instead of 63).

The local fence then ended 0.6 s after the last entry. One of six such launches failed in all ranks at the fence, and its message was lost. It probably exceeded the limit, which holds 326 contributions:
adjacent spares become gateways and move holders, so 5% of 200 such layouts give a gateway more, up to 420 instead of 256. In three layouts of the target the most was under 140 instead of 128.

**The guess was wrong for the VMs.** Repeated on another set, that launch took 20.0 s without pauses and 18.7 s with them. Its gets took 8 to 10 s on machines that lost 35 to 54% of their time to the hypervisor,
and 3.7 s on the median one. The machines of the spares were among the last too, one of them half idle: each spare reads through the gateway of another machine, and some of those are slow.

## Work that grows with the job

The fence's code for 64 ranks per node and 33 nodes per machine, in one process with small values. CPU time per node, on a loaded machine:

| Step | 2,000 nodes | 16,000 nodes |
|---|---|---|
| Adding the job, mostly the stream's layout | 0.21 ms | 1.58 ms |
| The transfer | 0.47 ms | 1.04 ms |
| The release, with the stale bits | 0.10 ms | 0.26 ms |
| A miss | 8 us | 22 us |

The first precedes the preparation vote, for which the daemons of a VM with 64 nodes used about 7 ms each, and the slowest VM needed 1.2 to 1.5 s. The layout now looks up each node's machine once instead of three times,
and keeps no set of first nodes. At 16,000 nodes it takes 0.6 instead of 1.4 ms, and 0.9 instead of 2.4 to 3.0 ms with 128 spares in use; 240 layouts were the same as before. The release was left. A miss takes a further hop at the larger size, and its profile has no loop over nodes or gateways.
`block_ranges` reach the root, 32 bytes per node, while the backup receives. They go down only if the table may fit the stores, and were left.
The links of all routes open when the job is added, except that of a spare whose gateway has a higher index. That costs one handshake between machines that are already in contact.

## Deleted

Substitutes for dead holders, the votes for restored copies, resumption and completion, the background transfer with its pauses, the report's
`fence_N_replicated`, and the queue in which a fence near the limit waited for earlier tables. Nine unit tests of these went with them.

A stream now lasts as long as its job, so a node's 33rd streamed fence and later ones collect.

## The default

It still collects in a job that can outlive a death. Streaming takes 2.2 times as long when every rank reads 150 scattered peers (32.1 against 14.3 s at 2,000 x 64),
and the best [design](not-landed/demand-sampling.md) so far 1.5 to 1.8 times with dense reads. The backup does not make a miss cheaper.

At 256 x 32 on eight CPUs shared with heavy other load, one launch each, in seconds:

| Reads | Default: wall, CPU | `stream` with the backup: wall, CPU |
|---|---|---|
| `sparse` | 6.8, 36 | 10.4, 41 |
| `table` | 9.9, 40 | 11.0, 48 |
| 150 scattered | 7.2, 37 | 15.2, 89 |

At 1,000 x 2 the fence took 0.57 s from the last entry, and the root received 0.5 MB. After three quarters of those nodes froze, the survivors knew the deaths
at 5.4 s and had read their values at 6.4 s. Without the window, the table on a link of 50 Mbit/s made the root suspect all nodes
(`test_backup_on_a_slow_link_delays_no_heartbeat`).

[default-fence.md](default-fence.md) has since made the default stream with the backup.
