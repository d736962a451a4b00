# A port that dropped full-size packets hung the job

The independent tester of request histories found it: the node stayed alive, and its subtree learned of no death.

**Cause.** Heartbeats and handshakes are small and passed. The mesh replaced each stalled link by one that stalled again.

**Fix.** Links opened within 60 s after a stall set `TCP_MAXSEG` to 1,220 bytes, so the data gets through and nobody dies. The independent tester of this fix found that a launcher still hung (`mtu_blackhole_hangs_launcher`): only it dials, and it does not see the root's stall. So a client uses small segments after the end of any link. And the root's heartbeats hid the stall of a submission, so received bytes no longer count as progress after five retransmissions. Padding the heartbeats would have declared the node dead instead, and made every heartbeat seven packets on a lossy link.

**Test.** The reproducer.

**Cost.** A link that is opened after an outage keeps its small segments (throughput not measured).
