# `start` failed, but its daemons ran on

- **Found** by the independent tester of the core. The first root was lost after the commit, and nobody had the key of the tree that elected another.
- **Cause.** `start` got the key only after all nodes had answered the first root.
- **Fix.** The root sends the key at the commit. If it is then lost, `start` writes the tree file and succeeds once a successor has a quorum. Losing
  `start` too in that interval still leaves the daemons without a file.
- **Test.** The reproducer `tree/failed_start_leaves_tree`.
- **Cost.** None.
