# After a failed resume on fewer nodes, every resume was refused

- **Found** by a tester. The command asked for the addresses of nodes that had ended with an earlier tree.
- **Cause.** The last tree had stored no snapshot, and the earlier tree's hosts were compared with its nodes.
- **Fix.** The probe uses the stored hosts only if the last tree has stored them.
- **Test.** The reproducer `queue_store/failed_resume_blocks_smaller_tree`.
