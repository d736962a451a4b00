> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/node-join.md`; its commits and figures are not those of the product.

# Nodes that join a resident tree

A resident tree could only shrink. Every protocol assumed a fixed node table and a dead set that only grows: quorums were
"half of the table minus the dead", and the number of dead nodes served as the version of the data tree and of a log.
[nodes-add.md](nodes-add.md) covers the command; this entry covers the protocol.

## Options

Only the last column was built. The others were rejected on paper, so they have no measurements.

| Question | Rejected | Chosen |
|---|---|---|
| A joiner's index | Always append. The dead set still only grows, which removes most hazards below. But the table, the dead ranges in each heartbeat and the tree's depth grow with every join, and the tree ends at 16,384 joins. | Reuse a dead index that no job has, and append only if there is none |
| Telling the old owner of an index from the new | Wait a lease before the reuse. It needs a duration, and fails for a suspended machine. | A generation per table entry, in the frames that outlast a view |
| Spreading the table | In every view: about 100 KB per session and join at 2,000 nodes (an estimate) | Views carry one batch's entries, and the next batch waits until every live node has them |
| Changing the quorum | One node at a time, as in Raft's single-server change: 1,000 commits for 1,000 hosts. Voting at once: 50 daemons that never start would end a tree of 3. | Non-voting leaves first, then the old and new quorum together |
| Catching up | A snapshot protocol of its own | A view's first batch already replaces the whole log. Records are transient announcements, so they are in order with their updates. |
| The tree over a larger table | Recompute it from the node count, which changes nearly every link at once. First contact can outlast the 0.8 s root timeout. | One more subtree of the root per doubling |
| Message routes over a larger table | A new base, which breaks the order of links that rules out a credit deadlock | The launch's base and link windows stay; routes get more digits |

Heartbeats and the log commit separately, so each needs its own joint phase. The log's comes first: the root proposes the promotion only
after a checkpoint has been committed by both quorums. Every wait is a checkpoint or a heartbeat that all live nodes answer, so there is no new duration.

## What went wrong

| Found by | Bug |
|---|---|
| `join-in-failover` seed 42 | A joiner that had no heartbeat yet exited when the root crashed, as a node of an unfinished launch does. |
| `join-in-failover` seed 31000864, once in 26,000 fresh schedules | The log collector started with a node count of 0. Entries of a high term followed by `LogEnd`s of a lower one made 4 of 15 nodes a majority, and a committed record was lost. It needed no join, only two failovers. The check that found it, that a successor has every committed record, is new. |
| A review of the design | A candidate that was started before a join would have held the nodes' promises without ever being elected. It now exits. The same review asked for the tree that keeps its links. |
| Reading a later change | The shallow tree computed the control tree from the node count again. The unit test had checked `Tree` and not the view's tree. |

Two failures were the simulator's own. The queue's checker counted the ranks of a cut-off node against the slots of its index's next owner. And the first
`join-churn` added nodes sooner than a crash is declared, and then complained that the table grew.

So were 3 of 1,053,329 fresh schedules at ae3aa6d, in which processes remained 30 s after the job's end (`join-in-death` seeds 70069017 and 70075081,
`join-random` seed 70078231). The simulated command spawned daemons 6 to 8 s after the tree had stopped, and kept them for its timeout of 25 s. That needed
an earlier unanswered join, whose daemons kept the simulation running. The real command connects to the root before it spawns, so the simulated one now spawns
nothing once the shutdown has started. No checker changed, and a join that precedes the shutdown still overlaps it. A new system test confirms that the
real command contacts no host for a stopped tree, and that `stop` ends a running command with its daemons.

A wrong guess: a joiner seemed to need a starting position in the announcements, or it would run a finished job of its predecessor. The checkpoint before the
reuse already trims those, and a `JobSpec` is never in the replicated log.

## Results

The simulator gives each daemon an id that is never reused, and translates views into ids. The existing checkers therefore apply unchanged.

| Run | Result |
|---|---|
| After the last fix: 2,500 seeds from 47000000 of each of 10 cases | No failure in 25,000 schedules, with 219,821 joined nodes and 16,253 failovers |
| Just before it: 2,000 seeds from 31000000 of `join-resident-bound` and `join-resident-failing-heads` | No failure; the slowest detection took 8.85 s |
| `join-churn --nodes 3000` | 3,000 deaths and joins in a tree of 20; the table stays at 20 entries, and every heartbeat within 1,024 bytes |
| Cold launch of `true`, 64 local nodes x 4 ranks, 300 runs each in random order on a loaded machine | Before and after: minimum 80 and 78 ms, median 132 and 135 ms, maximum 769 and 774 ms. A first series of 40 had medians of 92 and 95 ms. The load would hide a cost of 3%. |
| 14 planted bugs | The simulator catches 11. All are in `mutations.toml`. |

Two of the 11 were missed at first. An election without the new majority shows only if a partition starts exactly at the promotion, so faults now fire at views;
that took 692 seeds. It also needs exactly half of the new voters on each side, and `join-split-promotion` catches it with the first seed. A successor that drops the proposal needed a check that no view reverts a join.

The simulator misses these three: an old view that declares a joiner dead, a mesh link from a replaced node, and message routes that ignore a promotion. Unit tests
catch all three. The third needs a promoted relay that dies with a message in it, which 200 seeds of `join-in-fence` did not produce.

## Limits

- A join waits for every silent node to answer or be declared, in each of its five waits. Under a silent failure every few seconds it is slow.
- Joiners that outnumber the tree, and fail or are cut off just as they have caught up, end it. That is so after their promotion too.
- A tree that grows far past its launch keeps its message base and link windows: routes are longer, and relays may buffer more, than in a tree launched at that size.
