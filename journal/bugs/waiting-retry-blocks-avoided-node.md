# A waiting retry kept other jobs off the nodes that it avoided

- **Found** by a tester. A host stayed idle behind a retry, or a job with `--exclude`, that would never use it.
- **Cause.** Later jobs were offered only the nodes on which members of the ensemble had failed.
- **Fix.** They are offered every node that the waiting job cannot use.
- **Test.** The reproducer `scheduler/waiting_retry_blocks_avoided_node`.
- **Cost.** None.
