# A port that dropped full-size packets hung the job

The independent tester of request histories found it: the node stayed alive, and its subtree learned of no death.

**Cause.** Heartbeats and handshakes are small and passed. The mesh replaced each stalled link by one that stalled again.

**Fix.** Links opened within 60 s after a stall set `TCP_MAXSEG` to 1,220 bytes, so the data gets through and nobody dies. Padding the heartbeats would have declared the node dead instead, and made every heartbeat seven packets on a lossy link.

**Test.** The reproducer.

**Cost.** A link that is opened after an outage keeps its small segments (throughput not measured).
