# An output file overwrote the tree file

**Found by** the independent tester of resident trees, with `{member}`.

**Cause.** Only the first member's patterns were checked, and only against the tree of `--tree`.

**Fix.** Every member is checked. In addition, whoever opens a file for output, launcher or node, refuses one that has a tree file's content, or is
the current or previous log of such a file.

**Test.** The reproducer; `test_rank_file_does_not_overwrite_another_trees_files`. **Cost:** two `stat` calls per file.
