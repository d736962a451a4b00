# A late `stop` removed a new tree's file

- **Found** by the independent tester of the operator's commands. A second `stop` and a `start` had finished while it waited.
- **Cause.** It removed the path without checking what the file held.
- **Fix.** It compares the first root's incarnation before it removes or renames the file.
- **Test.** The reproducer `operator/late_stop_removes_new_tree_file`. It now pauses the first `stop` instead of the root, since a successor's wait
  for returning clients hid the bug.
- **Cost.** None.
