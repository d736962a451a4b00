# A successor stored the queue in a node's copy of the directory

- **Found** by a tester. The resume on the launch host lost a job and repeated another.
- **Cause.** A copy has the same content as the store, so it passed the check of the owner.
- **Fix.** The tree records the inode number and change time of `tree-G`, which no copy preserves. A root on another host writes only a store that has them; otherwise `banyan-store` writes on the launch host.
- **Test.** The reproducer `queue_store/copied_directory_loses_queue`.
