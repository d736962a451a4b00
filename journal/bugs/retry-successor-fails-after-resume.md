# The successor of a retry failed after a resume

- **Found** by a tester. Its dependency had succeeded.
- **Cause.** `run --detach` encoded its own records, with the run's id as the dependency.
- **Fix.** Commands no longer encode records. They write the root's snapshot for it.
- **Test.** The reproducer `queue_store/retry_successor_fails_after_resume`.
