# A failure detector whose bound is derived

## Problem

The previous detector (`failure-detection.md`, `root-failover.md`) had 46 durations. Each counterexample to the 10 s bound
added a rule, and an audit with real processes still measured up to 11.0 s. There were three causes: the time until a declaration
depended on which probers were alive, that evidence had to be inherited, and the root's own timeout depended on the job mix.

## Design

H = 0.2 s is the heartbeat interval. The root's **round** number, which advances once per H while it runs, is the only clock.

1. **Heartbeats.** Each round goes down the tree, and the answers merge upward. The root keeps one number per node: the newest heartbeat
   that it has answered, by any path. A fence's confirmation defers a declaration as an answer does.
2. **Probes.** A node that no answer has covered for a round gets the heartbeat directly from the root, and so do its children. One round
   later all its uncovered descendants do, and another node sends it too (an indirect probe). A probed node forwards it and answers for its subtree.
3. **Declaration.** A node that has answered none of the last T / H rounds is dead: T = 4 s in a resident tree, 4.8 s otherwise. Nothing
   else enters this rule. A port that refuses two machines is the fast path for crashes.
4. **Commit.** A heartbeat holds the root's whole state: the view, the proposed deaths and those numbers. In a resident tree it is
   committed once half of the live nodes have answered it. A death is published, and a lease counts, only when committed. One proposal is open at a time.
5. **Lease.** If a committed heartbeat of round r shows the node's answer to round j, which it received at time u, no root declares it dead before
   u - (r - j + 1.5) H + T. It answers its ranks until then, and kills them 8 s - T later.
6. **Election.** After R = 0.8 s without a heartbeat, a node that reaches a higher node and no lower one starts a candidate. Pre-vote and vote are
   heartbeats too, and the candidate probes from its first one. It adopts the newest state of a majority, in the membership both before and after that state's proposal, and
   continues its round number.
7. **Delivery.** Ranks learn of deaths through the control tree. A node that is silent for 1.2 s while a descendant answers is bypassed. While a death that
   is T old may be undelivered, that takes 3 H, and bypasses *all* nodes: every node becomes a child of the root. So does a successor's first view in that state.
8. **Links.** A link whose data the peer's kernel does not acknowledge is redialed every round, and the oldest attempt stays open. When
   heartbeats resume, the mesh redials its stalled control links. A slow or paused peer's kernel acknowledges, so it causes no redial.

## Derivation

Assumption: outside the faults, an **exchange** takes at most D = 25 ms. That is a round trip through the tree, or a connect and a round
trip, with all wake-ups; or the start of a process. The root probes max(64, N / 16) deep descendants per round; more of them take turns.

**No false declaration.** Let a healthy node's last answer be to round j. Whatever its ancestors do, the root sends it round j + 3
directly. An outage of 3 s that begins just before its answer ends before round j + 19, which redials, and the answer arrives before round j + 20.
So T = 3 H + 3 s + 2 H = 4 s. No round passes while the root is paused or absent, so those times do not count against any node.

**Deadline.** A node fails at 0. Its last answer is to a round that began before 0.

| Step | At most | Why |
|---|---|---|
| Declaration | T | Rule 3. Other nodes' failures do not change the count. |
| A fence waits for confirmations | 0.25 s | and 0.05 s more under a new root |
| All further node failures together | 3 H | The first that blocks a commit or a delivery makes the root address every node directly. After that, none can. |
| An outage | 3 s + 2 H | One round until the redial; one more if it interrupted the search for a successor |
| A loss of the root | R | The successor continues the count. The loss of the lowest live node during an election is a loss of the root. |
| Exchanges | 16 D | Commit of the death 1, announcement 2, bypass 1, reconnection 2, start and election 4, recovery 3, fence 3 |

Resident: 4 + 0.3 + 0.6 + 3.4 + 0.8 + 0.4 = 9.5 s. A second loss costs R + H + 10 D, which is less than the outage that it replaces. A tree that is not
resident has no election, and spends R on a longer T. With outages of lengths o(i) and k losses:

    T + 0.9 s + sum(o(i) + 2 H + 2 D) + k (R + 7 D) + 7 D

**No success after a declaration.** The node received j before the root sent r, and n further rounds take at least (n - 1.5) H. A majority that elects a successor
contains a node that holds r or a later state, in which the node's number is no smaller.

**Repeated pauses.** A fence that succeeds gives every participant a new count at the root, and needs a valid lease on each, so
at least 8 s - T remain until the kill.

## Options rejected on paper

| Option | Why not |
|---|---|
| Nodes report by themselves, in datagrams | A site that passes only TCP needs the TCP path anyway, with the same bound, so datagrams would be a second transport, with their own authentication and replay window. Over TLS links nothing can be forged or replayed. |
| Nodes report by themselves, over TCP | If all do, a paused root meets N handshakes. If only the heads of subtrees do, each head that fails just before its report hides its subtree again. The root already knows whom it misses. |
| Count T in real time | A node whose pause overlaps the root's would die. The worst case is the same, because an outage can begin just before the declaration. |
| Count only rounds that a quorum has answered | Node failures that hide half of the tree could stop the clock repeatedly. |
| A long R while no node is suspected | A node that is lost with the root would take R + T. |
| Only bypass the silent node | Its replacement can fail too, any number of times. |
| Carry views and leases in the replicated log | The log shares the main thread and its links with job data, and a lease must not wait behind those. |

Remaining risks: first contact can take seconds, so the oldest attempt is never abandoned; the root contacts only its children and the nodes that it
misses, which keeps its neighbour table small except in step 7; and overload delays heartbeats without stopping them, while a candidate needs a majority that
has heard none for 3 H.

A node that rejoins will take a new index, so the dead set still only grows, and a larger table is one more kind of proposal.
