# Root failover

## Problem

A resident tree must replace its root without a second copy of any protocol and without slowing a
fence. Leases last 8 s, a 3 s pause must kill nobody, and a node that is lost with the root must be
known dead in 10 s, although a verdict alone takes 4.5 s.

## Decisions

The rejected options were compared on paper and not built.

- **The candidate is an ordinary root process.** Its heartbeats, reports and probers carry the votes,
  so the election needs no tree of its own. A pre-vote keeps a lone candidate from deposing a root.
- **Only dead sets go through a quorum.** Committing every announcement would give dying ranks the
  same outcomes as survivors, but each step of one member's fence would cross the whole tree. Nodes
  log what they handle instead, and the new root merges the logs of all live nodes.
- **Half the nodes suffice for the sitting root**, and more than half for an election. The quorums
  still intersect, and a tree of two nodes survives the loss of one.
- **Fences are not recovered.** After the replay, the existing trim restarts the undecided ones.
- **Pings at distances of 2^k find the lowest live node.** Timeouts staggered by index would outlast
  the lease when a rack of low nodes is lost.
- **The root timeout is short only while a node is being probed**, and the successor inherits 2 s of
  failed probes. One short timeout would replace the root in every 3 s pause.

## Counterexamples

Seeds are those of the simulator at the time.

| Case and seed | Finding | Change |
|---|---|---|
| `failover-in-launch` 1, and many more | After a view change, nodes sent their new logs down the tree, as the root does. Their children took that for the end of the recovery, which then hung. | Only the root resends. |
| `failover-in-view-change` 61 | A node died, and a second later the root stopped receiving. It issued one more lease, and the death took 10.002 s. | The root timeout went from 4 s to 3.7 s. |
| `resident-random` 2667 | Node 0 resumed after its verdict and got a lease from the deposed root. With no lower node to ping, it was never told, and its ranks outlived the 10 s. | A node that has lost the root also pings the next higher one. |
| `failover-in-view-change` 22, 29, 67, 69; `resident-random` 230 | A node dies silently. Around its verdict, the root and further nodes go silent. The recovery waits for their verdicts, and the first death takes over 10 s. | **Not fixed**; see below. |
| By reading | A fence that a trim restarted kept its stream. A lowest node that cannot start a root blocked the election. | The trim erases the stream. Such a node stops answering pings. |

The unfixed case is a conflict between two promises. A silent node may be paused and hold the only
copy of a decision, so going on without it means killing a node after a pause of under 3 s. The
deadline yields: the fault model states the limit, and the simulator allows 2.5 s more when nodes go
silent between a death and the end of a root loss. The slowest in 3,000 schedules took 11.69 s.

The other failures were in the test model: a majority without the root was expected to die
(`resident-random` 51, 192), clients used a deposed root or missed its results
(`failover-long-outage` 33, 563, 1125), a cause that was recorded but not yet announced was rejected
(`failover-after-rank-crash` 134), a launch counted as successful although no survivor knew
(`failover-in-launch` 37), and ranks cut off together with the root counted as dead at once.

## Results

Ten cases with 3,000 seeds each, on 1 to 33 nodes with two or three jobs: 30,000 schedules, 21,349
failovers and no violation. With one root loss and no earlier silent death, the slowest detection took
9.07 s. Two losses in a row took up to 14.8 s, and random mixes with further outages 15.6 s.

Real processes, 20 hosts in network namespaces on one machine, one run of each scenario:

| Fault | Until every survivor knows | Runs |
|---|---|---|
| The root is cut off with 1 to 9 nodes | 7.2 to 8.1 s | 8 |
| A daemon freezes, and the root is lost within 6 s | 5.8 to 7.6 s | 4 |
| The root and a daemon crash | 0.09 s; 0.82 s during a transfer at 24 Mbit/s | 2 |

A planted bug that skips the replay was caught at seed 46 of `failover-in-view-change`, but only at
seed 1,359 of `failover-in-fence`: few schedules deliver a fence's decision to only some survivors.
