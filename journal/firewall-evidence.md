# Two conclusions that a firewall made wrong

## A refusal does not show that ranks have ended

**Problem.** A node that answered all packets with resets counted as crashed, and its rank wrote for 7.00 s after `run` had returned (`rejecting_node_outlives_result`).

**Invariant.** A job's result follows, for each lost node, its exit report or the end of its lease. Refusals still declare the death, so survivors learn of it as soon as before.

| Option | Verdict, on paper unless it has figures |
|---|---|
| Wait for every lease | Each crash would delay its result by 8.5 s. |
| Take an orderly close of a link as the proof | A daemon that is killed while paused or dumping core resets its links, and nobody sees the close of a node whose parent has crashed too. |
| The watchdog keeps the port, and answers on it | It would have to outlive the job's result. |
| The watchdog opens a TLS link | One handshake per crashed node on the root's heartbeat thread, which is the load that [lost healthy nodes](mass-failure.md). |
| **The daemon signs a report in advance, and the watchdog sends its 56 bytes** | An accept, a read and one HMAC per crashed node |
| Send it only to the root | A successor root ends with its host's daemon, so that common crash would take 8.5 s. A second node therefore keeps the report. |

A node with the root's own addresses needs no report, since no network lies between them. Emulated nodes therefore behave as before.

**Costs and remainders.**

- If daemon and watchdog are killed together, or the report is lost, the result takes 8.5 s. Only one address of each receiver is tried.
- A successor does not know why an earlier root declared a death, and waits the 4.1 s of a silent node. That can end up to 4 s before a rejecting node's lease. The job's record would need those nodes.
- The simulator does not model the reports: its crashes count as reported. `JobProtocolTest` covers the root's side.

## A root that cannot dial

**Problem.** After an outage such a root waited for TCP's next retransmission. With a retransmission timeout of 200 ms, it came about 3.3 s after the loss, and 4 of 4 runs
survived 2.95 s. With 310 ms, 3 of 3 runs lost all six nodes (`root_firewall_prolongs_outage`). A first version of that script passed without a fix, with ranks that ran fences;
their confirmations count as answers.

| Option | Verdict, on paper |
|---|---|
| `TCP_RTO_MAX_MS` | Needs Linux 6.15. |
| `TCP_THIN_LINEAR_TIMEOUTS` | Only six retransmissions are linear. Two later ones are still at about 2.9 and 4.5 s. |
| A spare link to each child | More connections in every launch, and the root cannot tell when to use it. |
| Children dial whenever the root is silent | A paused root would cause connections. |
| **A child dials while its link from the root has stalled, and the root adopts that link** | TCP's keepalive reveals the stall on the side that has nothing to send. A paused root's kernel answers it. |

The refusal of such a dial is ignored. Otherwise an inbound firewall and an outage together would look like the root's crash. Only the root's children need the mechanism,
because they can dial the other nodes.
