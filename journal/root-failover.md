# Root failover

## Problem

A resident tree must replace its root without a second copy of any protocol and without slowing a
fence. Leases last 8 s, a 3 s pause must kill nobody, and a node that is lost with the root must be
known dead in 10 s, although a verdict alone takes 4.5 s.

## First design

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
| `failover-in-view-change` 22, 29, 67, 69; `resident-random` 230 | A node dies silently. Around its verdict, the root and further nodes go silent. The recovery waits for their verdicts, and the first death takes over 10 s. | Not fixed until the second design. |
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

## Results of the first design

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

## Second design

The first design had three faults:

1. Ranks that were cut off with the root saw a fence succeed that failed for the survivors. The history
   checker found it once in `test_root_is_cut_off_with_a_minority`; the simulator's checker excused it.
2. A recovery waited for silent nodes, so a fence took 11.83 s to fail (`promise-audit.md`).
3. Each new root restarted most of a detection: 14.8 s for two losses.

### Agreement

| Option | Verdict |
|---|---|
| A new root decides success if every survivor has confirmed | Wrong, on paper. A participant that died before the last entry never confirmed, and the old root may have told its side of a failure. |
| A pre-commit round among the fence's participants | Rejected on paper. It stays inside one member, but a failure cannot wait for silent participants, so failures and dead sets would need a quorum as well, and each fence its own recovery. |
| A few witness nodes | Rejected on paper. A minority that is lost with the root can contain them all. |
| **A write-ahead log on a quorum** | Built. It also removes fault 2, because a majority's logs hold everything that any node has acted on. |

The first design had rejected the log because "each step of a fence would cross the whole tree". Only
the decision has to: a trim restarts the other steps. Attached jobs end with their root, so nodes drop
them at a new term, and they now need neither commits nor the records that used to go to every node.
Members share batches, and an announcement waits only behind those that share a recipient with it.

Median barrier on a resident tree of 64 local nodes, three alternating runs at a load average of 124:

| Job | Attached, no commit | Detached |
|---|---|---|
| All 64 nodes x 4 | 10.4, 8.2, 4.1 ms | 11.4, 10.4, 7.0 ms |
| 8 nodes x 4 | 2.0, 1.7, 1.0 ms | 3.5, 2.6, 2.0 ms |

### The deadline

Replacing the root after 1.5 s was rejected on paper: every 3 s pause would end the attached jobs, or
their output and input would need their own recovery. Starting the candidate early gives the same
time. It probes from 1.8 s on, and is elected only at 4.2 s, or sooner if some node's probes have failed
for longer than any pause. Heartbeats carry the evidence to all nodes, and nodes hand it to the next
candidate or back to a root that resumes. A root that inherits evidence confirms it for 0.6 s.

| Build | Schedules | Slowest detection |
|---|---|---|
| First design | 1,800 | 12.8 s |
| With the log | 3,000 | 11.1 s |
| With early candidates, inherited evidence and the verdict delay of `failure-detection.md` | 12,000 | 9.26 s |

A node starts an early candidate only if a higher node on another machine answers it. Two simulated
blackouts of 2,000 nodes then started none. A partition of scattered nodes starts one at each node
that hears a higher node but no lower one: 97 in one schedule at 2,000 nodes, of which one was elected.

| Found by | Finding | Change |
|---|---|---|
| `failover-after-rank-crash` 168 | A cut-off root reported a job as started, and its successor ended it as a failed launch. The checker had excused most such runs. | Clients learn of a start or a result after its commit. The excuse is removed. |
| `test_root_crashes` during a transfer, on an overloaded machine | Another node than the lowest became the root, probably because an answer took over 0.3 s. | After a crash the other nodes wait 0.8 s and need a higher node's answer, and a slow answer extends the wait. |
| Four aimed losses, 3 of 3,000 | Two partitions healed. A dead node took a lease from the second deposed root and outlived the 10 s. | A node refuses an old lease of another term that lists it as unreached. |

With real processes, the two schedules of the audit fail their fence after 5.3 and 6.2 s, and two
frozen roots during one detection after 6.5 to 7.5 s (four runs).
`test_root_is_cut_off_before_the_last_confirmation` reports `P2.agreement` when the decision skips its commit.

### What no design can do

A decision needs a process that makes it and a message that carries it. If that process goes silent
just before it sends, the others cannot tell it from a slow one, and must wait for a timeout T > 0 before
another decides. An adversary repeats this, so k losses cost at least k T, as in the f + 1 round bound for
consensus. No fixed deadline covers every k. Here a loss costs about 1.6 s: 0.8 s until the candidate and
0.75 s of fresh probes. Shorter timeouts would replace healthy roots on a loaded network.

| Losses aimed at one verdict | Schedules over 10 s, of 3,000 |
|---|---|
| 2 | 0; the slowest detection took 8.4 s |
| 3 | 1 |
| 4 | 57 |

## A pause no longer ends attached jobs

Near a verdict the root was replaced after 1.2 s, so a 3 s pause ended its attached jobs
(`promise-audit.md`, finding 6). Waiting out the pause fits the deadline once: the latest verdict is
due after 5.6 s, and the wait takes 3.45 s. It left no room for a second loss of the root.

| Option | Verdict |
|---|---|
| Attached launchers reconnect to the new root | Rejected on paper. Attached jobs would need the commit, which made barriers up to twice as slow (above), and their output and input an acknowledgement from end to end. |
| Always wait | Rejected on paper. Detached jobs would lose 2.25 s of slack and gain nothing, and a pause followed by a loss would take 12 s. |
| **Each round tells the nodes how long to wait**, from the kinds of job and the root's recent outages | Built (`takeover_guard.hpp`). |

`attached-failover-twice` loses a root with volatile jobs just before a verdict, and its successor just
before the delayed one. Each row includes those above it, except for the rejected one:

| Change | Schedules over 10 s, of 2,000 |
|---|---|
| The wait, and a new or resumed root confirms 4.5 s of inherited failures in 0.1 s instead of 0.6 s | 19 |
| Rejected: heartbeats every 0.5 s while the tree has both kinds of job | 27 |
| After an outage or an election, a takeover after 0.8 s instead of 1.2 s | 10 |
| Heartbeats every 0.6 s while the tree has both kinds of job | 0; the slowest detection took 9.80 s |

The guess that 0.5 s would gain the most was wrong. A missing answer is noticed after 0.5 s, just after
the next lease has deferred the verdict again. The 0.6 s raise the idle cost of such a tree by two thirds,
by calculation. By the timers, two losses at the worst moments could still take about 10.2 s, and 1 of 1,500
further schedules exceeded 10 s (seed 10700: two one-way partitions; the verdict came after 9.70 s, and
the fence then waited 0.25 s for the cut-off nodes' confirmations).

An independent check objected to documenting that, so two further delays were removed:

| Change | Over 10 s, of 4,000 | Seeds 10700, 20210, 7076014 |
|---|---|---|
| For 1 s after a failover, a failed fence waits 50 ms for confirmations instead of 250 ms | 1 | 20210 fails |
| Also: a node times its pings from its dials. It had timed them from the lost candidate's last round, took the first answer for slow, and deferred its own candidacy by 0.5 s. | 0; the slowest detection took 9.88 s | pass |

The faster confirmation let a resumed root publish a verdict before any urgent round. If it was lost
right then, the nodes waited 4.2 s (`attached-pause-and-failover` 900097, 900281). The first urgent round now
precedes the verdict.

Not fixed until [later](#an-outage-behind-silent-nodes): in `attached-outage-in-two-detections` 920130, both children of a root of radix 2 freeze, and it pauses
0.7 s later. No node hears it for 4.2 s, and it is replaced. A longer timeout would leave an election less of the lease.

A first version counted every round without a quorum as an outage. A silent node that hides half of
the tree causes such rounds until its bypass, and a pause 3 s later replaced the root
(`attached-outage-in-detection` 7053032). The quorum must now be missing for 1.5 s, or every peer silent.
The rounds before a new tree's first quorum had counted too, which the test with real processes found.

With a pause followed by a loss, the slowest of 2,000 detections took 9.65 s. The shorter confirmation
and the 0.8 s also help trees with only detached jobs: with three losses aimed at one verdict, 2 of 4,000
schedules exceed 10 s instead of 7. They were not measured separately there.

### Blackouts

The audit had counted 12 replaced roots in 700 schedules of blackouts. In all six such schedules that
were traced now, the blackout began while the tree was stopping, so the root had really exited. But the
others had no slack: a parent's redial and TCP's fourth retransmission both came exactly 3 s after the
lost heartbeat. With outages of 3.00 to 3.09 s that start during a round, the root was replaced in 6 of 1,000
schedules. Redials now come every 0.52 s, so one falls at 3.1 s: 0 of 2,000.

### Candidates in scattered partitions

Four scattered partitions of 400 nodes started 4 to 31 candidates. In each, exactly one was on the
majority's side. The others run on nodes that end within 10 s, and get no quorum, so this was left as it is.
A stricter condition could also delay the one candidate that matters.

## Leases of cut-off nodes

In two schedules, cut-off ranks ran for over 10 s.

**`failover-twice` 7103031.** The root and two of five nodes could receive but not send. After 3.8 s a
frozen node's watchdog ended it, and two nodes of the other side reported the change on their old links.
The root counted those reports as a quorum and issued a new lease. Now a peer of the root that lags by more
than three rounds counts for the lease's quorum only if another peer reaches it. A peer that has answered the
last round never lags. The ranks end after 8.5 s.

**`resident-random` 7105469.** A node resumed 6.2 s after it froze. It had been declared dead, and the tree
had stopped. The replaced root then granted it a lease that it had issued before it was cut off. Such a lease
was refused only if its term was new to the node. The seed passes at fc1fe10, but the refusal is older than the
takeover policy, which changed the timing. A node now also refuses it after 6 s without a lease, a pong or
another node's candidate. By the timers, a 3 s outage causes at most 5.1 s.

| Rejected on paper | Why |
|---|---|
| No unsolicited reports 1.5 s after the last heartbeat | A paused root would miss that a suspect has answered its prober. |
| Refuse every old lease that lists the node as unreached | The children of a silent node need exactly those during an outage of the root. |
| Refuse them by the age of the node's lease alone | An outage of the node followed by one of the root gives the same age. |

52,800 schedules of the resident, failover and attached cases, from seeds 8,100,000 and 8,200,000, had one failure.
It is `attached-outage-in-two-detections` 8101508, which is of the same kind as 920130 and has the same digest without
these changes.

Not fixed until [later](#a-dead-node-that-returns-to-the-replaced-root), and found by reading only: a dead node that returns before the 6 s, or that gets pongs from other dead
nodes, still takes the replaced root's lease. It cannot tell that root from one that is recovering. And only the root
discounts a lagging peer, so such a peer below another node still counts for 0.5 s after a report.

## A node that missed the last leases

In `resident-random` 7069513 a node is cut off for 3 s, the root is lost as that ends, and then the first
candidate. The node answered that candidate for over 3 s, but its lease dated from before its outage, and
expired 0.13 s before the second candidate was elected.

| Option | Verdict |
|---|---|
| Pongs carry the sender's lease | Rejected on paper. One cut-off node could revive a dead one. |
| A candidate that reaches a majority issues short leases of its own | Rejected on paper. Candidates that are never elected would keep a tree without a root running. |
| Such a candidate forwards the newest lease that nodes hand over, at most 3.5 s ahead | Built. It failed 1 of 14,500 schedules: in `failover-at-verdict` 8205104 a dead node resumed, started a candidate, and got the sitting root's lease through it. |
| **Also: only while no node reports a death that the candidate's view lacks, and only to nodes that it reaches** | Built. A majority meets the quorum of every verdict, so the grant precedes any verdict on the node. 0 of 31,000 schedules from seeds 8,300,000 and 8,400,000 failed. |

A lease of 3.5 s does not let a daemon answer its ranks, and it changes no timer of the election.
A node still dies if its lease expires before any candidate reaches both it and a majority.

## An outage behind silent nodes

Nodes counted the root's silence from the last round that reached them, so silent ancestors added up to 2.2 s to
an outage. The new case `attached-outage-in-hidden-tree` silences all of the root's children, or all but one, and
starts an outage within 2.5 s. It replaced the root in 61 of 300 schedules.

| Option | Verdict |
|---|---|
| Pongs, or vetoes of voters, carry when the root was last heard | Rejected on paper. In 920130 no live node had heard it. |
| Nodes dial the root, or the root dials grandchildren sooner | Rejected on paper. The timeout has 0.2 s of slack, so either would have to start 0.1 s after a late round. |
| Every node waits 1.6 s longer | Rejected on paper. It slows every failover, and one loss could take 10.3 s. |
| **Only nodes that the root watches directly count its silence.** The others pre-vote once the candidate has a pre-vote, or 1.6 s later. | Built. An ordinary failover gains one round trip. |

The 1.6 s do not fit the durable jobs' deadline when the root is really lost with all its children. So a root with both
kinds of job watches 64 more nodes during fast rounds, which costs an idle tree nothing.

| The result without one change | Failed, of 2,000 |
|---|---|
| The wait for a direct peer | 151 |
| The 64 direct peers | 120; and 81 in `attached-failover-in-hidden-tree`, which loses the root with its children |
| No responsive peer is an outage only during fast rounds | 13 |
| A round without a quorum protects the root, until the quorum has been missing for 1.5 s | 1 |
| The root redials its other peers every 0.52 s too | 0. It is kept for the children's reason: a blackout that starts during a round. |

Two more faults appeared only later:

- Without durable jobs, the first round that a prober delivered could be one that the root had marked as an outage,
  because it reached no node (9100169; 7 of 5,500). That policy now depends on the quorum alone.
- At 400 nodes a blackout behind silent nodes started about 150 to 400 candidates, because nodes needed no pong after 4.2 s.
  Only the lowest node keeps that timeout, and the others wait the 1.6 s. The four traced schedules now start at most one.
  No check had failed: the simulations only did not finish. The checker now counts root processes.

### Older faults that the new cases found

| Seed | Finding | Change |
|---|---|---|
| `attached-outage-in-hidden-tree` 399, 469; 8 of 2,000 | The root's children are its probers. They were lost just before a verdict, their replacements needed 1.5 s, and an outage followed: 10.7 s. | In a resident tree, 3.5 s of failures from two probers at a time are conclusive. A root that is cut off has only one prober, so a blackout does not count. |
| `attached-failover-in-hidden-tree` 11508 | News of a root's crash arrived late, and restarted the 0.8 s before a candidate. | It no longer delays the candidate. |
| `attached-failover-in-hidden-tree` 21080 | Each candidate spent 0.3 to 0.7 s finding the same silent ancestors. | Its first view bypasses the nodes whose probes have failed. Slowest of 12,000: over 10 s before, 9.72 s after. |
| `attached-failover-twice` 100372 | The same, for the lost root's host. | It bypasses the lower nodes too. Slowest of 12,000 other seeds: 9.60 s. |
| `attached-failover-twice` 15640 | A node resumed after its death was accepted but not committed. Its candidate won, declared it dead, and ended with it. | A node that has voted for a death rejects that node's pings. Not measured separately. |

A tree that is not resident had the first of these faults too, so the rule now applies to every tree. Of 12,000 schedules
of `outage-in-hidden-tree`, 18 failed without it and none with it.

Not fixed:

- In `attached-outage-in-hidden-tree` 9403502 and 9406194 (2 of 15,000), two generations of ancestors freeze at the verdict,
  and the root pauses before the second bypass. Some survivors have not learned of the death after 10 s. The first seed fails
  the same way without these changes. By the timers, a shorter interval between bypasses only narrows the window.
- `attached-outage-in-two-detections` 9702280 is similar, with one ancestor and a blackout of the whole network. It too fails
  without these changes.

## A second outage with both kinds of job

This exception stays, because two promises conflict. A node fails at 0 s, and its verdict is due at 5.1 s. The root
pauses from 5.0 to 8.0 s, sends one round, and goes silent again before the verdict has reached the survivors.

- If it is lost, the 10 s cover one outage and one loss, so a successor must announce the death by 10 s.
- If it pauses until 11 s, the volatile jobs survive only if it has no successor before 11 s.

Until 11 s the nodes receive the same frames in both runs, so no timeout or vote satisfies both. Announcing the death in
the first round would not help: the second silence can begin when that round has reached only some nodes. It would take
volatile jobs that survive a failover, or verdicts without a root. The 4.5 s window is not minimal, because it also follows
an outage that delayed no verdict. Narrowing it would add a rule and remove no exception.

## A dead node that returns to the replaced root

`failover-dead-node-returns` freezes up to three nodes, cuts them off with the root before their verdict, and resumes
them after it. A new check requires that ranks end within 4 s of their node's verdict. It failed in 108 of 300
schedules, and also in 4 of 6,000 of `attached-failover-twice`.

| Option | Verdict |
|---|---|
| Refuse every lease that lists the node as unreached | Rejected on paper. A node that answers once between two outages needs one. |
| Shorten the lease by the time that the node's probes have failed | Rejected on paper. The node's answer erases that evidence, so each lease would have to carry its own. |
| **In a resident tree, such a lease lasts 4 s instead of 8 s** | Built. The root had a quorum when it issued the lease, so a successor's verdict comes later. |

This replaces both earlier refusals, by term and by 6 s of isolation, and nodes now forward the leases of roots and of
candidates in the same way. The children of a silent node get a longer lease from the candidate if the root pauses.

Two temporary cases looked for deaths that the shorter lease causes, with 2,000 schedules each. Four outages of one node,
20 to 800 ms apart, caused none. Overlapping outages of a hidden node, its grandparent and the root caused 111 with either
lease. In the three that were traced, the node's outage began during the root's blackout, so it was unreached for over 3 s.

## Results with these rules

| Cases | First seed | Schedules | Failed |
|---|---|---|---|
| All 26 resident, failover and attached cases | 9,500,000 | 39,000 | 0 |
| `attached-outage-in-hidden-tree` | 9,400,000 | 15,000 | 2, listed above |
| `attached-failover-twice`, `attached-failover-in-hidden-tree`, `attached-outage-in-two-detections` | 9,700,000 | 12,000 | 1, listed above |
| The other cases | 9,500,000 and 9,600,000 | 6,100 | 0 |

No outage replaced a root that had to stay.
