# Output that reached `ulimit -f` killed the launcher

**Found by** the independent tester of output: status 153, no message and an empty report.

**Cause and fix** are those of [the daemons' bug](file-size-limit-kills-tree.md). With SIGXFSZ ignored, `status` and `--dry-run` would have lost their
buffered stdout with status 0, as they already did on a full disk. Every successful command now checks the final flush, and returns 125 if it fails.

**Test.** Reproducer: `file_size_limit_kills_launcher`; `test_write_error_on_buffered_stdout_fails_the_command`. **Cost:** none.
