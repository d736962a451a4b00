# Another job read a wrong PMIX_NODE_RANK

A tester of the connectors found it. It got the local rank. So did a reader of the same job on another node.

**Cause.** Only the owner's node knows the offset.

**Fix.** A get asks that node, unless the job started on nodes without other jobs.

**Test.** The reproducer `node_rank_differs_for_other_readers`.

**Cost.** One round trip, and no value once the job or the node has ended.
