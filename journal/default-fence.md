# The default fence streams, and samples its readers

## Problem

The default sent the table to every node: 14.8 to 18.6 s for `sparse` at 2,000 x 64, against 5 to 7 s with `stream`. The [backup](fence-backup.md) made streaming
safe, but not cheap for every reader: 150 scattered reads took 2.2 times as long as `collect`, and the [best earlier policy](not-landed/demand-sampling.md) 1.5 to 1.8
times for dense reads.

"Rig" is 2,000 x 64 on 250 two-core VMs, one launch each unless several are listed. "Local" is 11 CPUs of a machine with heavy other load, so only its CPU time counts.

## Rent or buy

A rule that knows only past misses and buys the table at the break-even point takes twice the best time just above that point. One that buys after a fifth of it loses
at 150 reads. Buying a fraction is no better: for a known demand the cost is linear in the fraction. So a rule must learn the demand without paying for it.

Misses are limited by CPU time, so a few readers on otherwise idle machines are about ten times as fast as all together. The earlier attempt had a sample on every
node, which is itself a load, and its nodes joined the transfer one by one. Now 32 nodes sample for the whole job, all other readers wait, and the root starts the transfer on all nodes at once.

| Design | Result |
|---|---|
| A node holds its busy readers until the root's estimate; samples report on their own | A unit test in which only some nodes read waited for the 0.7 s timeout, because idle samples never report. Not landed |
| The root starts the hold, and fixed ranks are the sample (dca589fe, replaced in 9de5aebc) | Rig: 28.1 s with 2,000 reads by every eighth rank. Too few samples were heavy, so each node paid its own threshold and pulled along the routes |
| Busy only after 32 misses | Local 256 x 32, 1,000 reads: 74.7 CPU s. With "or an eighth of the table's cost": 60.5. `collect` took 43 for `sparse` |
| Only the root's probe starts a hold | Local 600 x 8, `table`: 75.1 CPU s against 56.8 for `collect`; the readers' own load delayed the samples by 1.6 s. Holding ahead of the probe: 65.9 |
| **The first busy reader of a sampled node, weighted by that node's busy readers** | below |

Seconds on a third set of VMs (afc1518a), where the previous default took 21.4 for 1,000 reads:

| `sparse` | 100 scattered reads | 150 | 200 | 1,000 | Runs of 200 | 2,000 by every eighth rank | By 16 ranks | Three small fences | `sparse` at 16,000 x 8 |
|---|---|---|---|---|---|---|---|---|---|
| 6.0, 6.8, 6.8 | 20.6 | 25.1 | 29.0 | 25.0 | 15.9 | 22.8 | 15.4 | 10.3 | 11.9 |

200 reads should have pulled the table. The probable cause is that the hold stopped most readers just before they were busy, so the sample had too little weight. Nearly busy readers now count too; a unit test covers that,
and the figure above precedes it.

On an idle 32-core machine (2b65e0eb against 6355b8a3), seconds until the last read, medians of three alternating runs. The first run of each commit waited for its host, and took up to 2.6 times as long.

| 256 x 64 | `sparse` | 16 scattered reads | 32 | 64 | 150 | 1,000 | `table` | 1,000 x 8: `sparse` | `table` |
|---|---|---|---|---|---|---|---|---|---|
| Before | 2.09 | 2.00 | 2.04 | 2.13 | 2.16 | 2.77 | 2.12 | 3.29 | 3.47 |
| Now | 1.66 | 1.70 | 2.07 | 2.49 | 2.49 | 3.05 | 2.42 | 1.90 | 3.99 |

## What stands in the way

| Goal | Reached | Obstacle |
|---|---|---|
| `sparse` at 4 times | about 3 | The fence ends 1.0 to 1.2 s after the last entry. On the backup's VM the tunnel has 16% of the samples and the backup 5%, so it is the table's bytes. The gets then take the slowest VM 2 to 3 s, and the median one 0.9 |
| 150 reads no slower | 1.2 times the time | The median VM needs 5.5 s for the misses and the slowest 21 s, as long as for the table. No policy helps; only less work per miss or per byte |
| Long chains at 3 times | 1.4 | On a VM whose host delays each wake-up, a lone miss takes 11 ms, and one node's table about 11 s |

An earlier switch to the table would not reach `collect` for 150 to 1,000 reads. Of the 4 to 5 s by which they are slower on the rig, 1.7 s precede the fence's return, and 1 s is the 32 misses that `sparse` has too.
Holding all readers from their first miss would save that second by calculation, and cost `sparse` 0.2 s. It was not built.

## Costs

All are in bytes of bulk transfer (`stream_plan.hpp`), calibrated on the slowest VMs, which decide a launch.

| Rig, seconds after the fence | Median VM | Slowest VM, half of whose time is stolen |
|---|---|---|
| 150 scattered reads as misses, two launches | 4.9, 6.1 | 13.4, 20.3 |
| `table` over the transfer graph | 8.0 | 15.5 |
| Runs of 200 ranks along the routes | 4.1 | 11.4 |
| One rank's 2,000 scattered reads as misses | | 22.8 |

So the break-even point is at 115 to 170 reads on the slowest VM and over 200 on the median one, and the sample is heavy from about 165. They are constants because a node cannot measure
the price of a transfer in which all nodes take part before that has started; auto-fence.md's probe was wrong tenfold. What is measured is the demand, the share of
misses that a node's readers have in common, and the timeouts.

Wrong guesses:

- I priced a miss at 8 KB from a local profile. The rig's price is 20 to 30 KB, and 300 reads were fetched and not done at 35 s.
- The table's price was its bytes. Local 2,000 x 1 then pulled its 4 MB, in 12 s against 4.4 s of misses: each contribution and the graph's links cost too. A table that can be pushed is now collected.
- Three fences of 64-byte values streamed, and took 12.1 s against 10.7. Half of that table was the charge for an index that one record per rank does not need.

## A slow or unreachable launch host

The uploads race with a collection, which starts once they are late by the time that a fast network would need for it. That also covers a firewall, without
any test of reachability. Seconds from the last entry to the success in the simulator, for 128 nodes and 131 MB, with a patch that gave the launch host its own rate:

| Gbit/s: launch host, nodes | `collect` | `stream` | **`auto`** |
|---|---|---|---|
| 1, 25 | 0.20 | 1.06 | 0.43 |
| 25, 25 | 0.20 | 0.08 | 0.08 |
| 1, 1 | 1.76 | 1.07 | 1.06 |

The first row's loss is the minimum timeout of 0.25 s. Racing from the start would remove it, but send every node part of the table in every job.

A fixed timeout was wrong on a slow network or an overloaded machine. There the copies themselves took over 0.25 s, the uploads ended with them, and the first gateway to finish called the
backup late. The default then collected beside a healthy backup, as seven of the ten cases of `test_survivors_read_every_value` showed. A timeout of four times a gateway's own time for its copies (598230c1) still collected in 3 of 36 launches:
a gateway that finished early voted "late", and that vote was stale when the last one arrived. Now nodes vote as soon as they hold their copies, the root asks for a second vote if an upload is pending,
and the timeout counts from the time that all copies took. The second vote overlaps the uploads; the rig's figures predate it.

That time included a holder's pause, so 1.5 s of it made a fence wait 6 s for a stopped backup. Each node now adds up the gaps between its copies' chunks, each for at most 0.25 s,
and the vote carries the largest sum. A slow network has many short gaps, and a pause one long one.

A tester saw two deaths late beside a stopped backup, by the timestamps of the output. One was the launcher's last line, after 10.8 s, of a job that had not finished its start. That line follows the dead node's lease, and came
8.4 to 8.6 s after the stop in all seven repetitions; ranks knew after 4.5 to 5.7 s. The other, 12.5 s, did not recur. Other jobs of that series needed 8 s to start instead of 0.5, so the machine is the probable cause.

## The backup's time

It allocates the expected table while the tree forms, and gateways upload for their groups: 250 links instead of 2,000. These were not measured apart. With both, the rig's fence still
ended 1.9 to 2.1 s after the median machine's entry, whenever the last one entered. The backup's VM also starts 512 ranks, and was idle for a quarter of that time, so the window now follows 100 ms instead of 50.

At 16,000 nodes the backup refused to start, because it asked for two descriptors per node of a limit of 20,000. The fence then collected, and exceeded the stores.

## A table past the limit

A million ranks put 2.1 GB, and a node that shares its machine with 31 others may store 340 MB. Values cannot be evicted, because a get returns a pointer into the store. So such a table streams only
if it fits the other nodes' shares, which a node's fetched values then use. With one node per machine, or with `--store-limit`, the table must fit as before. If all nodes of one machine
read most of such a table, their gets fail; no design avoids that without sharing memory between the nodes.

16,000 x 8 with values of 16 KB failed on VMs with 64 nodes and 8 GiB each. Its message was lost, but a gateway's copies are 134 MB there and its limit is 85 MB, for which the fence is refused.
Copies past half of the limit now use the other nodes' shares too. That launch was not repeated. With 256 local nodes, a mock cgroup and a table of five times a node's limit, the fence was refused before and succeeds now.
It is no test, because the result depends on the machine's other shared memory: `sysinfo` counts all of it against the cgroup's limit. The vote ignores that memory, so with enough of it a fence succeeds and the first gets fail.

Records that no reader waited for could take all of that memory, so one `banyan_prefetch` made later gets fail. They now stop at half of it. The rest stays open:

| Idea | Obstacle |
|---|---|
| Evict fetched values | `banyan_get` promises its pointer until `banyan_finalize`. 32 nodes that read 2.1 GB each hold 67 GB |
| Copy them to the rank's heap | The same memory, and the error becomes an OOM kill |
| Evict, and fetch again on a `userfaultfd` fault | Without privilege, a system call that reads an evicted value fails, and a reader that has not registered reads zeros |
| Bypass the store for PMI-1 and PMIx, whose gets copy | Feasible: the fetch would complete with its records, and three readers would merge them with the store by put index. [Built later](store-bypass.md), for libbanyan too |

## The survivors' reads

`test_survivors_read_every_value` took 12 s of its 10 on a slow machine. It is CPU time and no chain of timeouts: without any failure, all 128 readers took longer than the 96 survivors.

| 96 survivors read 8.6 MB each, on a loaded machine | CPU seconds |
|---|---|
| The test's reader, with one `rand_r` per byte; with eight bytes per step | 6.1; 0.6 |
| The daemons, before and after the [bounded hedges](miss-cost.md#hedges-under-overload); the load differed | 11.2 to 13.0; 10.7 to 10.9, and 6.3 on a quiet machine |

Of the daemons' time, the emulated network has 31%, first touches 16% and AES-GCM 11%. They send 900 MB for 730 MB of need, because the values that were fetched before the switch come again with the table.
Pulling a whole contribution at a miss would save that fifth, but only with one rank per node and large values, and would make every relay store them.
On three CPUs of a loaded machine, of which 60% were stolen, the four heaviest cases still took 7.2 to 10.9 s. Without that theft they took 2.4 to 4.6 s.

## Not built

| Idea | Why |
|---|---|
| A cheaper bulk transfer | Of a VM's daemons, first touches take 42%, AES-GCM 14% and copies 7%. Only not storing the table avoids the first |
| Success before the 16 copies | It reorders the slowest VM's work, and removes none |
| A slow machine buys by its own costs | Alone it needs 11 s for one node's table, no less than its share of the common transfer |
