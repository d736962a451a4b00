# An earlier tree overwrote the store of a new tree at its path

- **Found** by a tester. The resume refused the store as damaged.
- **Cause.** Appends opened the file by its path, and checked the owner only for a snapshot.
- **Fix.** Each write checks the identity of `tree-G`, and the device, inode and size of the file. The earlier tree then starts no detached job.
- **Test.** The reproducer `queue_store/old_tree_corrupts_new_store`.
