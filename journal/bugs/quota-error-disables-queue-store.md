# One quota error on NFS disabled the store for good

- **Found** by a tester. A job later ran twice.
- **Cause.** The error of `close` was ignored, and the remembered size was never reset.
- **Fix.** `close` is checked, and every failure abandons both files.
- **Test.** The reproducer `queue_store/quota_error_disables_queue_store`.
