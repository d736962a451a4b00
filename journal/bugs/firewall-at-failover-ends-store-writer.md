# A firewall during the first failover stopped the queue

- **Found** by a developer, in the code. The running job finished, and the queued one did not start.
- **Cause.** `banyan-store` takes refusals for the tree's end while it has never had to write ([notes](store-process-exits-early.md)).
- **Fix.** It exits only with [proof of the tree's end](firewalled-command-reports-no-tree.md), which replaces that rule.
- **Cost.** After the death of a tree with other hosts, it remains until `stop`, `start` or the removal of the tree's files.
- **Test.** The reproducer `queue_store/firewall_at_failover_ends_store_writer`.
