# The replicated log on a busy tree

## Problem

A tester of load found two failures at 6355b8a3, and the simulator reproduces both once it has CPU time and bandwidth
([simulated-costs.md](simulated-costs.md)):

| Case | Before | After |
|---|---|---|
| 200 resident nodes drain 6,000 members; 6 daemons freeze 1 s apart | the root passes 4 GiB; with 3 freezes a death takes 11.7 s | 4.0 to 4.4 s per death; 51 MiB |
| 160 nodes, 8 clients; each second another inner node pauses for 2 s | no job ends for 58 s, jobs fail, a death takes 45 s | 10,665 jobs in 70 s, none failed, longest gap 0.1 s; a death takes under 0.05 s |

One run each, on 6 CPUs. Every record update was an announcement to all nodes, so it crossed each link twice: once in the log and once
for delivery. Only a vote of all live nodes trimmed either copy, and each view resent both. One silent node stopped the trimming, the
bypasses that it caused multiplied the traffic, and deaths queued behind that.

## What must be on a majority

The tree survives the loss of the root with any minority of the nodes. Whatever a client or a rank has been told must therefore be on half
of the nodes, or on every node that could contradict it. These options were compared on paper:

| Option | Verdict |
|---|---|
| Seven voters | Rejected: four particular nodes would end the tree, or lose confirmed results. |
| Voters, and a delayed copy to all nodes | Rejected: a result that was confirmed within the delay can still be lost. |
| An erasure code over all nodes | Not built. Fragments from any majority must suffice, and a commit by half meets a majority in one node, so commits would need about three quarters. |
| Nodes apply updates to a map, and a lagging node gets a snapshot of its parent's map | Rejected: each node parses each update, and a snapshot of a changing map is a second protocol. |
| **The log is the state: opaque batches, compacted by the root** | Built. |
| **A fence's success is stored on its job's nodes** | Built. |

## Design

**Log.** A batch has the last value of each changed key, compressed. Its last segment names the first segment that is still needed. The root
advances that by repeating the oldest records, at most as many bytes as the batch has otherwise, while the log is over twice the records' size.
So a snapshot is a range of the log, and needs no transfer of its own. Each parent streams to each child from the child's next index, in a
window of 256 KiB. A child whose parent has freed that index discards its log, and counts as a holder again once it has a whole snapshot.

Review of the first draft found one way to lose data. A new root's first batch could name a snapshot that starts after the last committed
batch. A holder of that batch would then discard its log for an uncommitted one. A snapshot now starts at most one segment after the commit.

**Failover.** Acknowledgements already describe each node's last batch, merged by equal batches. They replace the N unmerged `LogEnd` frames and
the logs that every node sent up. The new root reads one node's log, which replaces the separate fetch of the records, and resends one batch.

**Announcements** are kept until their own recipients have sent receipts, and in a resident tree they are records for that long. The first
version sent a receipt 200 ms after each announcement. Two tests that count a fence's frames failed: an isolated fence took 1,544 frames
instead of 1,200. The root now asks for receipts after each 16 KiB, and only the nodes that it has addressed.

**Fences.** [root-failover.md](root-failover.md) had rejected a round among the participants, because failures cannot wait for silent nodes
and each fence would need its own recovery. Failures still use the log. A success needs one witness per job, because all live nodes of the job have
stored it before any rank sees it, and the existing trim restarts everything else. Two details make that safe:

- The decision is also a record that causes no batch. A later durable announcement commits it, so no node handles that one without it.
- A node keeps one proposal per job. A fence of another set therefore goes through the log once, which commits the previous proposal.

On paper, a hold in the announcer by recipients was rejected: one paused small job would delay the deaths of a large job on the same nodes.

The simulator found one change of behaviour, in 3 of 1,380 schedules (`resident-bound` 14, `attached-failover-twice` 9). A job that is cut
off whole with the root now passes fences until its leases end, as in a cold launch. The fence checker counted those ranks as failed from the start
of the partition. No design without a tree-wide round trip per fence can meet that, so the checker now exempts exactly this case: one
partition has the root and every participant. Agreement on the outcome is checked as before.

**The root's tasks.** Each death checked every waiting job against every node. With 16,000 waiting jobs on 500 nodes, a death cost the root's main
thread 84 ms, and costs 40 ms with an early exit; the difference grows with the node count. One task now starts at most 32 jobs, and waits while the next batch is full.

**Versions.** The output lane compared dead counts to drop reports of an old route, because a new root took the first report that it saw for the
next one. A report now carries its origin's acknowledged sequence, and only the term is compared. The log's `live_node_count` sizes a majority, and is no version.

## Measurements

`bench/resident_load.py --nodes 2000` on 8 CPUs of a machine with a load average of 450 to 750, so the times are noisy and the bytes include
heartbeats. One run per column, with 300 members before and 6,000 after. Each column includes those on its left.

| | 6355b8a3 | Log and receipts | Proposals, compressed announcements, the spec once | Goal on 32 idle cores |
|---|---|---|---|---|
| One-rank jobs per second | 25 | 180 | 167 | 2,000 |
| Traffic of such a job, MB | 23.2 | 1.9 | 2.0 | |
| Fence of a two-node job, median ms | 46 | 91 | 2.0 | 2 |
| Traffic of one job on all nodes, MB | 507 | 136 | 44 | 20 |
| Traffic of a cold launch of `true`, MB | 152 | 163 | 106 | 40 |
| CPU of other daemons during those fences, % of a core | 0.31 | 0.24 | 0.10 | |
| CPU of an idle daemon, % of a core | 0.065 | 0.070 | 0.071 | no more |

The second column's fence was measured at the highest load, and its protocol has the same single commit as the first.
At 400 nodes on 4 CPUs, the first and third columns gave 61 and 474 jobs per second, and fences of 18 and 3.1 ms.

A second run of the third column, with the bounded tasks and a load average of 240, gave 220 jobs per second, a fence of 0.48 ms,
43 and 99 MB, and 0.08 and 0.06% of a core.

## Tests

`busy-freezes` ran once at 16,000 nodes, with the failure detection of 6355b8a3: eight clients, six inner nodes frozen 1 s apart.
Each was declared after 3.8 s, every survivor had the view within 10 s, and 72 to 100 jobs ended in every second. The case has no ranks that observe the
deaths, no long queue and no failover, and it takes 20 CPU minutes and 15 GiB. `busy-pauses` passes at 160 and 2,000 nodes.
`replicated_log_test` replaces roots at random, also during their recovery, and compares each restored state with the committed one.
It replaces `log_collector_test` and `RecordFetchTest`, whose frames no longer exist.

The planted bug "acknowledge a rank's failure before its commit" survived 5,700 schedules of `admission`, where 900 had sufficed. Nodes repeat failures
to a new root, so it needs the node's loss with the root within one commit; why it became rarer is not known. A unit test now catches it deterministically, and it has left
`mutations.toml`. Skipping the recovery of a proposal is caught only at seed 273 of `failover-in-fence`, so that has a unit test too.

## What remains

[job-throughput.md](job-throughput.md) continues the first two rows, and explains the planted bug.

| Miss | Profile | Second design |
|---|---|---|
| Jobs per second | A one-rank job costs each node about 1 KB, so the rate follows the machine's loopback and TLS throughput. No user function has over 2% of the samples. The root spends 0.47 ms per job at 400 nodes. | Log a job's phases as a few bytes beside its entry, and derive its run's spec, events and announcements from the entry. Send each batch to two thirds of the subtrees, and to the rest only when one is late. Give placement an index of free slots, and a cached set of suspects. |
| A job on all nodes | 22 KB per node, by estimate mostly the spec, packet headers and heartbeats | Send the environment as a difference from the tree's. |
| A cold launch | The node table has 10 incompressible bytes per node, which is 40 MB in all. | Derive incarnations from one seed. |
| Each command receives all host names | 300 KB per job in the simulation of 16,000 nodes | Send a digest if the tree file has them. |
| Fences on some of a job's nodes use the log | | One witness per set of nodes, with the sets in a record. |
| Reports of failures are not merged on their way up; only their acknowledgements are | 2,000 failing nodes cost the root's main thread 6 to 9 ms more than a success, or about 70 ms at 16,000 | Not worth a second path for the first cause, which needs each report's origin and age. |

A flattened tree still makes the root send each batch to every node. The limit on bulk updates shrinks with the number of its children, to 8 MiB in all.
