# `wait` ignored the store if the event log was missing

- **Found** by a tester. It gave a usage error.
- **Cause.** Only the log counted as a sign of a stopped tree.
- **Fix.** The store counts too.
- **Test.** The reproducer `queue_store/wait_ignores_store_without_log`.
