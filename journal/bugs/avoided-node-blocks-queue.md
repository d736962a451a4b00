# An avoided node stays idle while the queue waits

- **Found** by the independent tester of the operator's tools. After a member had failed on the only free node, unrelated jobs waited for a long job.
- **Cause.** The next member avoids that node, and no job passes one that waits for slots.
- **No fix keeps both released rules.** Only the next member or a later job could use the node. The first breaks "queued members avoid a node on which
  one has failed", and a broken node would fail most of them. The second breaks "jobs start in the order of submission; only one that waits for a drained
  node or a lease lets others pass". The wait ends when the member gets other slots, as it does behind a job with `--exclude`. No code was tried.
- **Test.** The reproducer `queue/avoided_node_blocks_queue`.

**Fixed later:** see [queue-exceptions.md](../queue-exceptions.md).
