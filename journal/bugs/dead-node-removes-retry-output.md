# A dead node removed the output of the retry

- **Found** by a tester. A stalled node prepared its run after the retry had succeeded, and unlinked `.retry1`.
- **Cause.** The preparation replaces and removes files, but neither the node nor the root treated it as work that needs a lease.
- **Fix.** A node prepares a job with output files only under a valid lease. If such a node is lost while it prepares, the result waits for its lease,
  as it does for ranks: that covers a file operation that was blocked when the node was cut off.
- **Test.** The reproducer `scheduler/dead_node_removes_retry_output`.
- **Cost.** The result of such a run follows a silent node's death by about 4 s.
