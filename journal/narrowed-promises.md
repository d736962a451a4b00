# Where the documents narrow the brief

The review of release 0.2.0 listed 25 such places. A developer compared each with the brief and with release 0.3.0, by reading. Another has [checked the verdicts](#the-check).

| Item | Verdict |
|---|---|
| W1, 60 s through MPI | Known issue, without a test |
| W2, the method of the figures | A limit of the evidence. It needs the cluster |
| W3, 16 copies | Fixed for the default. Known issue with `stream` |
| W4, a get at the store limit | Part of that issue with `stream`. A rank that cannot map the store has exceeded its own address space limit |
| W5, puts past the store limit | [Reported to their rank](bugs/limit-drops-put-of-next-fence.md) before a fence succeeds without them |
| W6, stale PMIx values | Known issue. The brief does not ask for other nodes' `PMIX_HOSTNAME` |
| W7, a death after the confirmation | No protocol can exclude a death while the success is in transit |
| W8, the 10 s | Known issues `death_report_late`, `arp_outage_kills_node` and `overload_delays_election` |
| W9, nodes that never answered; MPI's 15 s | The first precedes the node's ranks. MPI has no call that reports a death, so the job ends instead |
| W10, wrappers; stopped ranks | Known issues `wrapper_delays_crash` and `wrapper_delays_early_exit`. A stopped rank is not dead |
| W11, MPI with `continue` | Known issue. A stopped `banyan-pmix` is [treated as a stopped rank](bugs/mpi-recorded-limits.md) |
| W12, the loss of the launcher or of a majority | The job ends and does not hang. The lost queue is a known issue |
| W13, pauses over 3 s | The brief names 3 s. ARP is a known issue. The shorter tolerance after a mass failure has no test |
| W14, firewalls and forged packets | A port that refuses two peers is indistinguishable from a crash. Saturation is a known issue |
| W15, epochs | Ranks cannot learn at the same instant; all reach the same set |
| W16, a dead node's last 4 s | Fixed: results and retries wait for the lease |
| W17, strays | Known issue |
| W18, cleared environment | Known issue. The late rank with PMIx 3.2 is fixed; the long placement is a buffer in MPICH |
| W19, ensembles | Each member and each attempt is a launch |
| W20, stray writes to the barrier page | A rank that corrupts its memory is outside the brief's faults |
| W21, queued sends | The brief defines delivery by the acknowledgement, which flush and requests report |
| W22, flow control | Bounded memory implies that a cycle of blocking sends can wait. Held sends now continue in every call |
| W23, routes beside the tree | A departure from the brief's design, not from a promise |
| W24, discarded output | Known issues for buffers and descendants. The rest are bounds on memory and on the time to end a job |
| W25, forgotten results | Known issue `wait_forgets_old_result` |

## The check

A developer who did not write the table compared each verdict with the brief, the documents and the known issues. The code was read for
W3 (`StreamTable::are_deaths_fatal`), W9 (`end_startup`), W16 (`wait_for_leases`) and W22. Only W8 and W14 were run.

| Item | Rejected because |
|---|---|
| W5 | The verdict did not hold for a fence that is already pending: `earlier_fence_omits_dropped_put`. Even with the report, a later fence succeeds without a key that was put before it, which is less than the brief's words |
| W13 | The shorter tolerance is below the brief's 3 s, so it is a known issue, and the README lacked it. It needs over 64 silent nodes and an outage within 0.6 s, and still has no test |
| W14 | Such a port is distinguishable from a crash, because other peers reach it. It is [an open bug](bugs/rejecting-firewall-kills-reachable-node.md) |

| Item | Incomplete because |
|---|---|
| W8 | It omits [lossy paths and firewalls](bugs/path-faults-delay-death.md), [small MTUs](bugs/small-mtu-blackhole.md), [set-ID core dumps](bugs/setgid-core-dump-delays-death.md) and `large_rank_death_is_late` |
| W16 | It holds for ranks. A daemon's own late writes could still reach a rerun's files: `late_output_corrupts_rerun_file` |
| W18 | A late rank still fails after another client's commit: `earlier_commit_breaks_async_start` |
| W24 | The bound on the time to end a job also dropped output without a signal or a message: `stall_drops_failed_job_output` |
| W25 | It answers only the forgotten results. Lost warnings, repeated events, the log's size and a disconnected launcher's hold on the queue are documented, and break no promise of the brief |

The other 17 verdicts are accepted.
