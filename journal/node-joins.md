# Nodes join a resident tree under new indexes

## Problem

A resident tree only shrank: after three repairs one had 2 of 5 nodes. [An earlier implementation](not-landed/node-join.md) was lost, and the control plane
has been redesigned since. Every protocol assumes a fixed node table and a dead set that only grows.

## Options

Only the last column was built; the others were rejected on paper.

| Question | Rejected | Chosen |
|---|---|---|
| A joiner's index | Reuse a dead one, with a generation, as the lost implementation did. Every per-node number then needs a reset or a generation: report sequences, receipts, answers, exit reports, sessions. A node that skips views would miss the death. | **Always a new one.** The dead set still only grows, so those proofs hold unchanged, and nothing of the predecessor can be accepted. The generations in views are deleted. |
| The node count | A fixed capacity whose unused indexes are dead. A small tree would hang below one child of the root. | The table grows. Each doubling is one more subtree of the root, so no link moves. |
| Spreading the entries | All added nodes in each view: 80 KB per heartbeat after 2,000 joins | A view has only the joining ones, and they are promoted once every live node has acknowledged it. |
| Proof of catching up | A protocol of its own | The log's acknowledgements, which every node already sends for each view and batch |
| Changing the quorum | One node at a time: 256 commits for 256 hosts | Both majorities in an election, and both quorums for the log's next batch |
| Message routes | A new base, which reorders packets in flight | The launch's base. A relay is never later than both ends, so a join changes no route. |
| Finding added nodes | Rewriting the tree file, which loses the root's lock on it and leaves copies behind | `FILE.nodes`, written before the daemons get their table. The protocol serializes the writers. Connected clients are told. |
| The reserve | A record per released spare | The highest live nodes beyond the regular size. Drains release none: a `resume` would take a node from jobs that were accepted for it. |

The price of new indexes is a [limit on the nodes in a tree's life](#more-indexes-than-nodes).

## Safety arguments that are easy to get wrong

- **Election.** A majority of the new voters may consist of joiners with old heartbeats, which would forget a lease. So the membership of the newest heartbeat
  must have a majority too, even if the candidate's view is later.
- **Log.** A new root cannot tell whether the last batch was committed. If that batch changed the voters, its own first one needs the earlier quorum too.
- **First lease.** A daemon of a launch may answer ranks for 4 s after its commit, because silence counts from then. A joiner's silence counts from its admission,
  which may be long before it gets the table. So it starts no rank before a real lease.

## What went wrong

| Found by | Bug |
|---|---|
| `join-churn`, seed 1 | A joiner was the first eligible head of its group, and so the parent of bypassed voters. Its table waits for a commit, and the commit waited for those voters. Joining nodes are now leaves of the control tree. |

## Results

All on one machine, beside other work. No join has been timed across real hosts.

| Measurement | Result |
|---|---|
| `bench/node_joins.py`, 10 joins at 2,000 local nodes on 11 CPUs | Median 479 ms, maximum 521 ms |
| 3,000 deaths and joins at 20 nodes | Median 63 ms, maximum 580 ms |
| The root's memory in that run, sampled every 600 joins | 6,044, 7,312, 7,332, 7,844 and 7,524 KiB |
| Node 0's memory | 1,532, 2,204, 2,284, 2,444 and 2,580 KiB. **That is not flat:** about 0.2 KiB per join, which is more than the table explains. |
| Node 0's memory at 4 nodes, sampled every 400 joins | 1,384, 1,464, 1,508 and 1,576 KiB, so the same slope. No heap profile was taken. |
| Simulator: `admission-joins`, `join-partition`, `join-churn` | 3,000, 6,000 and 36 schedules without a failure |
| `bench/soak.py` for 600 s with `--node-lifetime 40 --resume-interval 200` | 12 nodes, 2,160 members, 34 node faults, 14 root faults, 2 resumes, no violation |

## More indexes than nodes

The limit of 16,384 counted dead nodes, so a tree of 16,000 could not take back 400 hosts, and a daemon grew by 0.2 KiB per join.

| Option | Verdict |
|---|---|
| Reuse an index for the same host, with a generation | Rejected on paper again. Over 70 files read the dead set, and the elections, the log's voters, relayed sessions and the data tree's version rely on its growth. |
| 2^20 indexes | A term has 32 bits and contains its host's index, which would leave 4,096 elections. |
| **65,536 indexes, of which 16,384 may be live** | Built. A tree of 16,000 takes back 49,000 hosts, and has 65,535 elections. |
| Each daemon drops an entry when its node dies | The nodes of a running job derive plans from the machine indexes of its dead nodes too, and must agree. |
| **A join lists the dead nodes that no running job has, and the table omits them** | Built. Node 0 stays, because its incarnation names the lock on the tree file. |

Two things had been sized by indexes, and now follow the live nodes: the sectors of a search, and the turns of a path search. The evenly spread hosts of a successor
still follow indexes, so after heavy churn they are fewer; the search widens after 3 s.

A joining node takes omitted nodes for live until its first view, and crashed when it signed an exit report for one. Four system tests found that; the simulator has no exit reports.

| Private memory in KiB, on loaded CPUs | Samples |
|---|---|
| Node 0, every 600 of 3,000 joins at 20 nodes; before | 1,532, 2,204, 2,284, 2,444, 2,580 |
| The same, after | 1,424, 1,932, 1,968, 2,032, 2,052 |
| The root in that run | 5,636, 6,924, 7,556, 7,628, 7,108 |
| Node 0, every 3,360 of 16,800 nodes that join 40 at a time, at 83 nodes | 2,112, 2,460, 3,128, 3,224, 3,224 |
| The root in that run | 12,160, 12,360, 13,804, 18,216, 17,308 |

The early growth is the replicated log, which fills its slack of 1 MiB. A dump of node 0's heap after 14,000 nodes had no chunk size with more than 1,600 instances.
**The root was not flat:** it grew by about 0.5 KiB per index ([later work](#what-the-root-keeps-of-a-dead-node)).

At 283 nodes, with 140 per join, the root even grew by 2.7 KiB per node. Of its heap of 48 MiB, 37 were free: those vectors grow with each join, so they never fit their old chunks.
The guess that the report sequences of dead nodes pinned the chunks was wrong, since erasing them changed nothing. With `malloc_trim` after a join it grows from 17.0 to 21.6 MB over 8,400 nodes.
At indexes above 16,384, wireups in both modes, `banyan-traffic`, a failover and a further join were run once, with every value verified.

## What the root keeps of a dead node

heaptrack cannot attach to a static executable. So the root was linked with an `operator new` that counts live bytes per call stack, and compared after 800 and 4,000 added nodes.
The rows that need jobs were found by reading every container with a node as its key. `dead_node_state_test` failed for those and for the names.

| State | Bytes per node before | After |
|---|---|---|
| The host's name, for the tree and again for the event log | 2 x 32, and two allocations if it has over 15 characters | 2 x 4: an index into the names |
| The prober's four tables of rounds and answers | up to 4 x 16 | 0 |
| The series of failures and the load limit, if the node had them | 208 | 0 |
| The id of the node's last name request, with a record that every daemon replicates | a map entry and a record | 0 |
| Slot, rank and job counts, in five vectors | 20 | 20 |
| The position of the last announcement that it has handled | 16 | 16 |
| Its last answer, from which a job waits for its lease | up to 16 | up to 16 |

So 44 to 60 bytes remain, or 4 MB at the limit of 65,536 nodes. The last three rows stay, because dense vectors are on the paths of every admission and announcement, and the lease needs the answer.

| Private memory in KiB, on loaded CPUs | Before | After |
|---|---|---|
| The root, every 600 of 3,000 deaths and joins at 20 nodes | 4,376, 5,172, 5,264, 5,440, 5,660 | 4,336, 5,216, 5,100, 5,180, 5,372 |
| Node 0 in those runs | 1,500, 1,920, 2,036, 2,056, 2,076 | 1,484, 1,884, 2,016, 2,048, 2,072 |
| The root's anonymous memory when idle, every 1,600 of 8,000 nodes that join 40 at a time | 4,640, 5,112, 5,512, 6,064, 6,552 | 4,932, 5,224, 5,020, 5,520, 6,356 |

**The resident memory is still not flat:** after the log has filled its slack, it grows by about 0.2 KiB per node instead of 0.3, and single samples vary by 300 KiB. The live heap explains a quarter of that.
`status`, the description and the queue store still expand all names for a moment, and the guess was that those freed pages stay resident. But a second `malloc_trim`, 1 s after each join, gave 4,244, 4,896, 4,896, 5,140 and 5,868 KiB,
which is the same slope, and was dropped. The rest is unexplained.

## Exclusions and refusals

- `--exclude` was a set of indexes, extended by rules for returning hosts and translated at a resume. It missed any host that the tree lacked at that moment. The names replace both rules.
- Each death restarted the one timer of deferred refusals. Each job now keeps the time that the death which made it too large has set.
- The log's rule about the earlier quorum has `PromotionTest`. The simulator never caught its mutation.

## The whole soak

`bench/soak.py run --local-nodes 12 --duration 1800 --fault-delay 30 --fault-interval 30 --node-lifetime 40 --resume-interval 200`, on two shared CPUs.

| Run | Members | Node faults | Root faults | Resumes | Violations |
|---|---|---|---|---|---|
| First | 4,920 | 117 | 27 | 7 | the tree ended after 12 minutes |
| With the limit below | 13,488 | 188 | 39 | 8 | none |
| Later code (30c9d49d), `--seed 2` | 13,464 | 215 | 43 | 8 | none |

The first was the script's fault. Faults that had become due during a freeze came once a second, oldest node first, and the oldest hosts the root. An election took 0.8 s,
so no root lived to commit a death, and after 7 of 12 nodes the tree ended with "half of the nodes were lost with the root", as documented. The resume restored all 40 jobs.
The script now fails a node only while over half of them remain. Its trees live for about 200 s, so their memory says little: by thirds of the last run, the root had 5.8, 7.5 and 8.0 MiB.

## A tree that ended on saturated CPUs

With 8 nodes on the CPUs that a cold launch of 2,000 nodes saturated, a join once failed, and the tree was then not running. Its log was lost. Attempts, all with 8 nodes:

| Load | Faults | Result |
|---|---|---|
| 280 launching nodes, or 1,400 or 1,500 busy sessions, on one CPU | deaths and joins | 3 of 3 trees survive, with stalls of the root of up to 14 s |
| 300 to 1,500 busy sessions | the root is killed | 7 of 7 survive, one with 2 nodes; candidates replace each other for up to 30 s |
| None | deaths, joins and random pauses of up to 3.3 s | 3 of 3 survive 407 joins and 87 elections |
| A wireup of 2,000 x 2 on 3 or 4 CPUs | deaths and joins | **In 2 of 2 runs a join fails:** the new daemon is silent for 9 to 20 s, and is declared dead. The tree survives. |
| The same | the root is killed | **One of 2 trees ends.** The machine was also out of memory during that run. |

In that log, five nodes started candidates. The elected root declared three of those and one other dead, its own host among them, and lost its quorum. The next root found too few logs.
A candidate shared its host's session, and the kernel makes a session wait in proportion to the CPU time that it has used, so starting one probably silenced the host.
That fits the original observation, but is no proof of its cause.

A successor now has its own session. Its gain was not measured, because the end could not be repeated. **Open:** the root counts its own wait for a CPU, but not that of a
node (`starved_node_is_declared_dead`). It could read the state of a silent daemon on its own machine, but on other machines the 10 s leave no room.
