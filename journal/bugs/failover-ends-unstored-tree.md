# A failover ended the idle tree that had the only copy of the queue

- **Found** by a tester. The repeated `stop --keep-queue` returned 0, and jobs were lost.
- **Cause.** That the stop awaited the store was only in the root's memory.
- **Fix.** The request is a record of the replicated log. The script now starts its first job before the disk becomes read-only, since no job starts afterwards.
- **Test.** The reproducer `queue_store/failover_ends_unstored_tree`.
