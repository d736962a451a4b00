> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/failure-bound.md`; its commits and figures are not those of the product.


## Further failures during the delivery

The review had left three paper schedules above 10 s. The simulator now charges 0.3 ms per handshake at each end and aims faults at views and
candidates, and reproduced all three on the previous detector. It also found two false deaths. Failed schedules at 2,000 nodes, of 8, with a deadline of 9.5 s:

| `failing-relays` | `resident-failing-relays` | `resident-mass-failure` | `resident-failing-candidates` | `resident-bound` | `resident-failing-heads` |
|---|---|---|---|---|---|
| 3 | 5 | 7 | 2 | 2 | 1 |

"Any number of failures at any size" was not reached. Each lost candidate costs a timeout in any protocol, and a root without standing links
must outconnect the failures. Those terms are now small, and the others have a limit.

| Option, on paper | Verdict |
|---|---|
| The root addresses every node at the first block | 0.6 s at 2,000 nodes and 5 s at 16,384, again for each root and outage. |
| Nodes that miss a heartbeat ask by themselves | The root pays the same handshakes, also in each of its pauses. |
| Flood deaths over a redundant graph | A fence's outcome needs notices, commits and the order of the log, so all of those would need several paths. |
| Only a failed relay's children move to the root | One block per level of the tree. |
| Halve H | Doubles the idle cost, which is at its limit, and a stall of 0.4 s would replace the root. |
| Several candidates at once | The failure is then aimed at the winner. |
| A tree of two levels before every declaration | Saves one block, but the review showed that every single death would then wait for first contacts. |
| **A tree of two levels from the first block on** | Built, with ticks of H / 2 in a resident tree and a shorter wait of the failed fence. |

The changes were not measured separately, except as planted bugs: without the shallow tree `failing-relays` fails, and without the faster search
`resident-failing-candidates`.

| Found by | Fault | Change |
|---|---|---|
| `resident-bound` 1 at 2,000 nodes | In a blackout all nodes pinged the last one. It needed 0.6 s for their handshakes, and was declared dead. | No node is a common choice, and a root that regains its quorum waits 6 rounds. |
| `resident-failing-candidates` 8 at 2,000 nodes | After a blackout, 949 nodes heard a higher node before a lower one and started candidates. The guess that only incoming pings do that was wrong: a forwarded heartbeat flushes queued pings. | A node that was isolated waits one more tick: 2 candidates. |
| The same case, seed 17 | Nodes that answered a new root late waited 0.2 s for their leases. | Each node's first answer triggers the renewal. |
| `resident-bound` 1 again | At a commit only a bare quorum has answered, so one late relay made the tree flat. | Nodes that are only late count. |
| `join-in-failover` 70126005 | The only node's candidate froze as it started, and the node gave up for a whole lease. | It retries, and lets the next node try too. |
| `resident-pause` 70145004 | Ticks doubled the dials to closed ports during a shutdown. | Those stay at one per round. |

`resident-bound` has its 9.5 s again. The root logs `quorum_lost` long before a watchdog can kill it, so that assertion is back. A view is again checked
to spread within 5 ms behind a blackholed link. The descriptor shortages run under TSan; UBSan ignores a suppression of its vptr check when it may not recover.

## The shallow tree amplified overload

On 250 two-core VMs at 2,000 x 64, where the previous design had passed, fac18d6 broke the promises in two launches. After a machine's death the table's
transfer saturated every VM. Relays were late, nearly all by less than the 4 rounds of `node_suspected`, but one round made them blocks.
The tree stayed shallow for 15 s and more, with 13 views, and each added links to the root. In one launch the launcher then heard nothing from the root for 8 s and ended the job.
The simulator had no fault that delays many nodes for a long time.

| Cause | Change |
|---|---|
| The escalation assumed that a node that misses a round has failed, and never checked. | `OverloadDetector` checks it, and an overloaded tree does not escalate. |
| The root's main thread ran at nice 0 beside heartbeat threads at nice -20. | It takes their priority. |

The second cause was found with 1,000 local daemons under random `SIGSTOP`s, at a load average of 2,000 to 3,800. The main thread was runnable but got about 1 ms of CPU per second, and the
launcher gave up in 3 of 3 runs, two of them with the first change. With the priority the job survived its one run. The VMs' records have no scheduler data, so that this was their cause is an inference.

The case `overload` stalls every process repeatedly, for 40 ms to 1.5 s, during 8 s from the declaration. At 2,000 nodes:

| Build | Views | Peak open links of a process |
|---|---|---|
| Launch, without the detector, 1 seed | 32 | 1,733 |
| Launch, 6 seeds | 6 to 13 | 269 to 379 |
| Resident, 6 seeds | 13 to 21 | 1,045 to 1,185, and once at least 1,563 |

The remaining views are bypasses after 1.2 s. A resident root's ticks are faster than the detection, so a sudden overload still makes its tree shallow for about two rounds.

| Attempt | Result |
|---|---|
| Count a death as delivered when a heartbeat's answer acknowledges the view | Rejected on paper: ranks learn of deaths and failed fences through the control tree, not from heartbeats. |
| One late node is an overload | At radix 2, the batching above one failed leaf delays its neighbours' answers by a round, and `failing-relays` failed. Now the whole subtree must answer. |
| Four late subtrees are an overload for 15 s | One pause of 8 nodes before `failing-relays` made it take 14.6 s. One round of lateness now counts for 0.8 s. |

## The overload detector at 2,000 x 64 (ae3aa6d)

The tree no longer collapses. A machine lost in the wireup fence was known after 5.1 s, and two lost during the gets after 4.7 and 5.0 s.

The case `losses` still fails, at its third fault: 20 machines were cut off for 6.5 s while the tree counted as overloaded. The root's 23 rounds took about 6.5 s instead of 4.6,
so some machines were back before their declaration. Six of their nodes survived, which the fault model allows and the case does not expect. The
others had exited, and the last rank knew after 8.9 s, against the target of 7. The case also reports ranks of nodes 750 and 751 as running for 28 s. Their
daemons' ports were closed after 8 s, and that end time is recorded per machine, which the six survivors share, so I take it for an artefact. Why the rounds were slow was not traced.

1,053,329 fresh simulated schedules had three failures, all in the simulated join command ([node-join.md](node-join.md)).
