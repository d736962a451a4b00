# A job that waited for the store failed with one of its nodes

- **Found** by a tester, in the new wait for the store. No rank had started.
- **Cause.** The wait follows the choice of nodes, and a loss during a preparation counts as an attempt.
- **Fix.** A run that ends while the store has failed returns to the queue, unless it was killed or has reached `--time-limit`.
- **Test.** The reproducer `queue_store/node_loss_fails_job_awaiting_store`.
- **Limit.** A store that hangs counts as failed after 30 s. A new root must assume that a waiting run on one node has started. [One invariant](../withheld-starts.md) has since replaced this fix and its limit.
