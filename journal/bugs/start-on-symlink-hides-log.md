# Commands disagreed about a symbolic link to the tree file

- **Found** by the independent tester of the operator's tools. `start` replaced the link, `stop` removed it in place of the file, and `wait` and `log` then found no log.
- **Cause.** Only the log's path followed the link, and only to an existing file.
- **Fix.** All of them follow it, also to a missing file. `start` refuses another user's link, which could choose where the key goes.
  A first fix only moved the log beside the replaced link.
- **Test.** `queue/start_on_symlink_hides_log`, `tree_file/stop_removes_symbolic_link`, `tree_file/dangling_link_hides_event_log`, `tree_file/start_ignores_symbolic_link` in the reproducers.
- **Cost.** None.
