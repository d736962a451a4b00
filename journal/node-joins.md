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

The price of new indexes: a tree can number 16,384 nodes in its life, and the table grows by 10 bytes per join, or 38 on a host with one address of its own.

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

## Open

- **The log's rule about the earlier quorum has no test.** The simulator catches four of five mutations of the rules above. With `{summary.voter_end}` alone
  in `log_replicator.cpp`, `join-partition` passed 3,000 schedules, so that mutation is not in `mutations.toml`.
- **One tree ended for an unknown reason.** In a second run of deaths and joins, with 8 nodes on the CPUs that a cold launch of 2,000 nodes saturated, a join failed
  and the tree was then not running. Its event log was in a temporary directory and is lost. The soak's tree on the same CPUs survived,
  and so did a repetition for 70 s on one CPU with 600 busy processes.
