# `banyan-store` exited while its tree still needed it

- **Found** by a tester, in the new writer. Without a shared file system, no queued job ever started again.
- **Cause.** It took any error of the store during a failover, and any round of refusals, for the tree's end.
- **Fix.** It exits for a claim, a stop or another queue. Refusals end it only if it has never had to write.
- **Test.** The reproducers `queue_store/store_outage_at_failover_ends_writer` and `queue_store/rejected_connections_end_store_writer`.
- **Cost.** After the death of a tree for which it has written, it remains until `stop` or `start`.
- **Limit.** A firewall that rejects it during the first failover still ended it, until [a later fix](firewall-at-failover-ends-store-writer.md).
