# A plain stop discarded the queue that a concurrent stop had kept

- **Found** by a tester. Both commands returned 0, and a queued job vanished without a result.
- **Cause.** The root followed the first request, but each command wrote `stop-G` with its own flag.
- **Fix.** The root tells each command what it has decided, and `stop-G` discards the queue only after that answer. A plain stop that gives up an
  unstored queue fails the other command.
- **Test.** The reproducer `queue_store/concurrent_stop_discards_kept_queue`.
