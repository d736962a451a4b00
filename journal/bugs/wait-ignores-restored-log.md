# `wait` silently ignored a readable event log

- **Found** by the independent tester of the operator's commands. With mode 0640 it gave 125 for a successful job of a dead tree.
- **Cause.** The new fallback used the tree file's check, which also refuses read access, and dropped its error.
- **Fix.** It ignores only a log that other users can write, and says so.
- **Test.** The reproducer `operator/wait_ignores_restored_log`.
- **Cost.** None.
