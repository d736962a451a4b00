# A rerun member is smaller after a node's death

- **Found** by the independent tester of the operator's tools. Without `-n`, `--member-indexes 3` ran 3 ranks where the member had had 4.
- **Cause.** The default is one rank per slot of the live, undrained nodes, if `--members` divides that. A rerun does not know which nodes the first run had.
- **Open.** No code was tried. Counting all nodes only for a rerun is wrong if the death preceded the first run. Counting them always changes
  the sizes of released commands on a tree with dead or drained nodes. With `-n` the size is fixed.
- **Test.** The reproducer `queue/rerun_member_has_other_size`.
