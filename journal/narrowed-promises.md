# Where the documents narrow the brief

The review of release 0.2.0 listed 25 such places. A developer compared each with the brief and with release 0.3.0, by reading; nobody has checked these verdicts.

| Item | Verdict |
|---|---|
| W1, 60 s through MPI | Known issue, without a test |
| W2, the method of the figures | A limit of the evidence. It needs the cluster |
| W3, 16 copies | Fixed for the default. Known issue with `stream` |
| W4, a get at the store limit | Part of that issue with `stream`. A rank that cannot map the store has exceeded its own address space limit |
| W5, puts past the store limit | [Reported to their rank](bug-limit-drops-put-of-next-fence.md) before a fence succeeds without them |
| W6, stale PMIx values | Known issue. The brief does not ask for other nodes' `PMIX_HOSTNAME` |
| W7, a death after the confirmation | No protocol can exclude a death while the success is in transit |
| W8, the 10 s | Known issues `death_report_late`, `arp_outage_kills_node` and `overload_delays_election` |
| W9, nodes that never answered; MPI's 15 s | The first precedes the node's ranks. MPI has no call that reports a death, so the job ends instead |
| W10, wrappers; stopped ranks | [Fixed](bug-wrapper-delays-crash.md) for libbanyan; known issue `wrapper_delays_early_exit`. A stopped rank is not dead |
| W11, MPI with `continue` | Known issue. A stopped `banyan-pmix` is [treated as a stopped rank](bug-mpi-recorded-limits.md) |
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
