# A restored backup disabled the store for good

- **Found** by a tester. A job later ran twice.
- **Cause.** The results file was shorter than the remembered size, which was never reset.
- **Fix.** Every failure abandons both files. An idle tree checks them every 2 s.
- **Test.** The reproducer `queue_store/restored_backup_disables_store`.
