# Four ways to lose a healthy node, or to outlive a result

Each was a known issue of the control plane. Each test named here fails on the preceding code.

## Overload ended a resident tree

The known issue blamed the search for a successor. **That guess was wrong.** With 900 and 1,300 nodes on one CPU the tree ended every time,
and in both event logs hundreds of leases expired before any election. A renewal takes three trips through the tree and two turns of the root, and the root
stalled for 2 to 4 s per turn. No tuning of the search changes that.

**Invariant.** A lease's expiry stops the ranks, as after a suspension. A process ends only once 8 s have passed in which neither it nor the root waited for a CPU.

| Attempt, on one CPU beside other work | Result |
|---|---|
| Before | 900 and 1,300 nodes: the tree ends |
| A daemon discounts its own wait, from `schedstat` | 900 pass; 1,300 end. The root waited about 4 s per turn and a leaf a small fraction of that: the kernel makes a process wait in proportion to the CPU time that it has used. |
| Heartbeats also carry the root's wait | 900 end, at a load average of 900. The root's stalls grew from 2 to 14 s as leases expired. Each watchdog then scanned `/proc` every few milliseconds; no profile was taken. |
| The watchdog sleeps until the daemon's time is over, and a renewal wakes it | 800, 900 and 1,000 pass, with 5,500 to 9,300 connections |

| Rejected on paper | Why |
|---|---|
| Late timers as the measure | A pause makes them late too, and would prolong the life of a node that is cut off. |
| `/proc/pressure/cpu` or the load average | They describe the machine, not the CPUs that these processes may use. |
| No node ends while heartbeats arrive | A minority would outlive its replaced root by a second lease. |

The launcher's "the root daemon was silent for 8 s" had the same flaw. It now samples whether the root is runnable, and counts only the CPU time of such a tick.

Limits: a root that gets no CPU for 8 s at a stretch, while the nodes hardly wait, is indistinguishable from a frozen one. Idle heartbeats alone fill a CPU
at about 2,000 nodes. Commands still give up after 30 s without an answer.

Tests: `OverloadOfAllProcessesCausesNoDeath`, in which processes wait up to 4 s for each millisecond, and `OverloadOfTheRootAloneCausesNoDeath`.

## A successor did not know why a node had died

It waited the 4.1 s of a silent node, so the rank of a node with a rejecting firewall wrote for 2.45 s after `run` had returned. The heartbeat that proposes
such a death now also says that it was a refusal, for one lease, so every root applies the [same rule](firewall-evidence.md). The last write is now 1.74 s
before the result (`rejecting_node_outlives_result_of_successor`). Treating every inherited death as a refusal would have delayed results by 4.4 s.

## An outage during the search after a mass failure

It had only been calculated. With 190 ms per first contact it does not occur; with 350 ms it does. 2,000 simulated nodes, of which 90% freeze at random;
healthy nodes lost of 200, and the time until all survivors know:

| First contact | Outage of 3 s begins after | Before | After |
|---|---|---|---|
| 350 ms | none | 0; 4.9 s | 0; 4.9 s |
| 350 ms | 1.3 s | 24 | 0; 6.5 s |
| 550 ms | none | 0; 5.1 s | 0; 5.1 s |
| 550 ms | 0.9 s | 179 | 0; 7.5 s |
| 550 ms | 1.3 s | 175 | 0; 7.9 s |
| 800 ms | none | 8 | 0; 7.0 s |
| 800 ms | 0.9 s | 199 | 172 |

**Invariant.** No node is declared while the search may still find it: the network must have worked for 1.2 s since the search last found a node that was missing
for as long. The bound already pays for one outage, so this costs it nothing.

Not counting the rounds without any answer was rejected on paper. A failure of the topmost nodes causes such rounds too, and a real outage could follow them.

The last row shows that the documented 0.9 s per first contact was too high. The scan closes an attempt after 0.6 s, so with the topmost nodes frozen it finds
nobody, even without an outage, and a longer search would outlast the leases. The fault model now says 0.6 s.

## A node with one working path among thousands

The root tried 16 relays per round. Someone has to try every pair, so the only choice is who.

| Option | Verdict |
|---|---|
| The root tries more | Its work would grow with the tree. |
| The node that misses the root dials everybody | In an outage of the network all nodes would: N² dials. |
| **Heartbeats list the unreached nodes, and every node dials them once in 12 rounds** | Built, and it replaces the root's search. |

The price is one dial per node for each lost machine, for at most 16 at a time. The danger was a node that returns from an outage into thousands of handshakes. So the
dials of a round are paced, and the first report causes a heartbeat that cancels the rest: such a node accepts 7 links at 2,000 nodes and 159 at 16,000.
At 2,000 nodes, 9 of 12 nodes with one relay each died before, and none does now, nor at 16,000.

Keeping the node alive would have turned its death into a hang, because the mesh tries two relays per second. So heartbeats also name the relay that
the root uses, and the mesh tries that one too (case `single-relay`).

## A busy queue at 16,000 nodes

`busy-pauses --nodes 16000` had never been run. It passes: 2,405 jobs in 26 simulated seconds, 95 per second throughout, with a new view every second and no death.
In `busy-freezes` each of the six deaths is published 4.2 s after the freeze, and every node has it within the 10 s. A run takes over 20 minutes and 15 GB, so CI has neither.

Failure reports are still not merged on the way to the root. With modelled CPU costs, crashes of the ranks on 90% of 16,000 nodes are known everywhere
after 3.2 to 4.2 s (`crash-ranks-on-most-nodes`, 3 seeds), so the bound does not need it.

## Open: a cold launch under overload

[starved-machines.md](starved-machines.md#a-cold-launch-of-2000-x-2-on-few-cpus) has the cause.

A cold 2,000 x 2 with a sparse wireup on 6 contended CPUs no longer ends with "the root daemon was silent", and a traced run lost no node in 45 s. But **no such run
was seen to finish**, within 45 s or within 150 s. The root stalled for at most 1.3 s, and the daemons used 97% of the CPU time, much of it in TLS handshakes and `malloc`.
The cause is not established. After one SIGTERM, the processes of the longer run remained for about 7 minutes. The launcher no longer kills a root that waits for a CPU,
unless it gets a second signal.
