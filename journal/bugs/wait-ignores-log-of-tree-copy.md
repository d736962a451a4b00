# `wait` ignored the log with a copied tree file

- **Found** by the independent tester of the operator's tools. It gave 125 for a forgotten job whose result `log` printed.
- **Cause.** `wait` read only the log beside the given file.
- **Fix.** It also asks a running root, which omits files that other users can write.
- **Cost.** `LogRequest` has a new field. A `wait` for a job that the tree does not know transfers the log.
- **Test.** The reproducer `queue/wait_ignores_log_of_tree_copy`.
