# PMIx_Resolve_peers returned no process for another node

The independent tester of the MPI connectors suspected it. Above 256 ranks, OpenPMIx 5.0.8 returned success and no
process; 4.2.2 returns an error, as documented for other nodes' keys. `PMIx_Resolve_nodes` is right with both.

**Cause.** The library has no description of other nodes in such a job.

**Fix.** `banyan-pmix` answers that request from the placement.

**Test.** `test_peers_of_another_node_are_resolved_in_a_large_job`.

**Cost.** None.
