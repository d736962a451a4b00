# The event log stopped at `ulimit -f`

- **Found** by the independent tester of the operator's commands. With a limit of 4 MiB it never rotated.
- **Cause.** It rotated only after a successful write beyond 4 MiB.
- **Fix.** It rotates at half of the limit if that is less, also after a failed write.
- **Test.** The reproducer `operator/log_ends_at_file_size_limit`.
- **Cost.** None.
