# A dead node that returned to a replaced root kept its ranks for 7.9 s after the verdict

- **Found** by a survey of the fault tests' margins: `test_dead_nodes_that_return_to_the_replaced_root_end_in_time` failed once. The simulator then failed after 44 to 174 seeds of `failover-dead-node-returns`, in four of four ranges.
- **Cause.** [The new lease](../deaths-on-heartbeats.md) ends a node 8 s after the last round that is both committed and answered. A replaced root could show the node its last commit together with an answer
  that had arrived after it. The successor lacked that answer, and had declared the node dead. Its ranks were stopped in time, but existed for too long.
- **Fix.** A heartbeat lists the nodes whose return from a silence of 3.8 s is not yet committed, and postpones the exit of none of them. An overload, which defers every exit, lists none.
- **Failed attempts.** Listing every return from 0.8 s of silence is exact, but `repeated_pauses_kill_nodes` then failed 6 of 6 runs, and 7 of 8 with the exception for an overload: with nine tenths of the nodes paused,
  no commit comes within a gap, and a paused delegate can hide the next gap. So by the same reasoning a node that returns to a replaced root after a pause of 3 s can still end up to about 2 s late.
- **Rejected, on paper.** The node could wait for a later heartbeat to show the commit. Then a gap between two outages that passes only one heartbeat would end it.
- **Tests.** `simulation_regression_122`, `3122`, `6044` and `9174`. 4,000 seeds of the case pass.
- **Cost.** A set of nodes in the heartbeats of a resident tree, from a return until its commit.
