# `--error /dev/stdout` split lines in a pipe

**Found by** the independent tester of output and exit statuses.

**Cause.** Two threads wrote more than `PIPE_BUF` bytes to one pipe.

**Fix.** One thread writes all pipes: see bugs/blocked-fifo-ignores-signals.md.

**Test.** The reproducer `error_to_dev_stdout_splits_lines`. **Cost:** none expected.
