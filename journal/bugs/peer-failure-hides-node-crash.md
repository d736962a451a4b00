# A daemon's crash is blamed on a rank of a healthy node

- **Found** by the independent tester of the connectors: 20 of 20 runs with a FIFO between the ranks, and 2 of 46 with Open MPI 5 over TCP.
- **Cause.** The crash kills the node's ranks. A peer's failure on the closed connection reaches the root about 0.1 s before the loss is declared.
- **Failed attempt.** A crash replaced another node's failure unless the crashed node had answered a heartbeat round since. The reproducer
  passed, but a rank's exit with 3 that was followed by a crash then gave 125 in 6 of 6 runs. Rounds are too coarse to order the two.
- **Not tried.** Every node could acknowledge the job's first `RanksDied` or `EndJob`, and only a crash without that report would replace
  the failure. That costs one report per node, and leaves one round trip unordered.
- **Test.** `connectors/peer_failure_hides_node_crash.sh`, an expected failure.

**Later.** [A redesign](../job-result.md) took up what this entry leaves open.
