# A resume of a copied directory lost jobs and repeated others

- **Found** by a tester. Every command named the copy, and returned 0.
- **Cause.** `stop` marked the copy, which no root writes, and nothing told a resume that it was stale.
- **Fix.** A resume compares the store with the one at the tree's `original_path`, and refuses if that has changed since. `stop` marks both.
- **Test.** The reproducer `queue_store/stop_of_copy_marks_stale_store`.
- **Rejected.** Refusing the `stop` instead would have left the same loss after a power loss.
