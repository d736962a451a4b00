# The rerun of a member after a resume had another size

- **Found** by a tester. It had twice the ranks, with status 0.
- **Cause.** The recorded sizes ended with the tree.
- **Fix.** The new tree takes them from the stored submissions, and asks for `-n` if it has none.
- **Test.** The reproducer `queue_store/rerun_after_resume_has_other_size`.
