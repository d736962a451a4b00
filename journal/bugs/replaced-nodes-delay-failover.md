# Replaced nodes delayed a failover

- **Found** by a tester. After 1,600 indexes, losing the root with the 16 lowest nodes took 4.8 s instead of 1.2 s.
- **Cause.** The spread hosts were chosen over all indexes, and nearly every dead one mapped to the lowest live node.
- **Fix.** The walk around the ring skips dead indexes.
- **Attempts.** Spreading over the ordinals of the live nodes would shift all hosts with each death, so nodes with different views would disagree.
- **Test.** The reproducer `scheduler/replaced_nodes_delay_failover`.
- **Cost.** A walk of about 16 times the ratio of indexes to live nodes.
