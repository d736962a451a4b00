# After a failover, the message omitted later lost nodes

- **Found** by the independent tester of the core. It named only the node that was lost before the root.
- **Cause.** The job's record did not say that its first cause was a loss.
- **Fix.** The record has that text, and the view gives the later nodes.
- **Test.** `queue/failover_omits_later_lost_nodes` in the reproducers.
- **Cost.** None.
