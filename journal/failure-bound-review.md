# Review of the failure bound

A reviewer who wrote none of the detector checked the derivation in [failure-bound.md](failure-bound.md) at 6079d58, before any code had
landed, and then the code at 7cf541f and 6f7b7a8. The aim was a schedule within the fault model that misses the 10 s, kills a node
that only paused, elects two roots, or lets a dead node answer its ranks.

None was found for the last two. A committing half meets every electing majority, also across a proposal, and the lease formula
holds, provided that rounds never catch up and a successor waits a whole round. Both conditions were added.

## Counterexamples

| # | Schedule | Effect | Outcome |
|---|---|---|---|
| 1 | More nodes are silent than the root probes per round, and a survivor pauses over its turn | A healthy node dies | Reproduced: of 600 nodes 420 froze, and 9 of 100 paused ones died. After 56d6d5f none did, with 70, 72 and 80% frozen. A smaller limit remains. |
| 2 | A node pauses, a fence succeeds, and the node pauses again with the root before the next heartbeat | The successor sees one pause of 6 s, and the node dies | At first only documented. Reproduced in 5 of 10 runs on 16 nodes; fixed by 6f7b7a8, then 0 of 20. |
| 3 | A hidden node's answer is lost with the root, and an outage follows | A healthy node dies | A vote now defers its node's declaration. |
| 4 | A paused parent holds a dead node's confirmation for 3 s | T restarts: 12.5 s | A confirmation counts from the root's request. |
| 5 | An outage expires every lease, and the renewal takes two rounds | 9.9 s | Those heartbeats go out at once. |
| 6 | Ancestors fail once during the election and once at the declaration | 3 H is paid twice: 10.1 s | A candidate keeps its direct links. |
| 7 | In a blackout each machine's lowest node reaches a higher one over loopback | One candidate per machine | The higher node must be on another machine. |
| 8 | Making 2,000 nodes children of the root is not one exchange | Seconds of handshakes while rounds count | Heartbeats keep their tree, and a large tree first tries ordinary bypasses. |
| 9 | Repeated pauses in a cold tree leave 3.2 s of lease for 3 s + 2 H | The proof has a gap | T is 4.6 s, with a `static_assert`. |

Only 1 and 2 were run; the others are arguments on paper.

The simulator's deadline check also had a gap, older than the redesign: it allowed every node 1 s after an outage of the *whole*
network, so a late blackout could not fail it. The checker of real processes had a similar one. Both are closed.

## What the bound does not cover

The sums in `docs/fault-model.md` and the `static_assert` agree: 9.125, 9.5 and 7.025 s. The resident case uses all of its 9.5 s, so each limit
that the fault model lists can take that worst case past 10 s. They are therefore exceptions to "any number of node failures":

| Limit | Adds | Resident worst case |
|---|---|---|
| A failure too large for the root's own probes | 0.6 s | 10.1 s |
| At 2,000 nodes, three further failures, each just as the death is being delivered | 1.8 s | 11.3 s |
| The lowest live node fails during an election | 0.975 s each | 10.475 s |
| ARP fails in the outage, for a peer that is not in the neighbour table | 1 s | 10.5 s |
| A blackholed path to the root or the parent | 1 s | 10.5 s |

No design avoids the third ([root-failover.md](root-failover.md)). None of these totals was reached on real processes, where the
slowest of about 30 aimed runs took 8.15 s, with blackouts that also drop ARP.

The assumed exchange of 25 ms does not hold on an overloaded machine. At load averages of several hundred, the median takeover from a
stopped root took 0.77 s and 90% of 90 at most 0.85 s. Two took 2.4 and 2.6 s, while the test's own sleeps overran by 1.6 s. In one more, node 0's
candidate did not win and node 2's did. A node starts its candidate on the heartbeat thread, so a slow `exec` also silences that node.
