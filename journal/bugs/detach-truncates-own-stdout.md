# `--detach` truncated the launcher's own stream

**Found by** the independent tester of output and exit statuses.

**Cause.** Only the launcher's open knew the exception; the nodes always truncated.

**Fix.** The launcher lists such files in `JobSpec.appended_paths`. A node also truncates only after its open has returned and only if the job is
still there, because the open of a refused or timed-out run could finish after the next run had started (a lead from reading, not reproduced; a
truncation that the file server itself delays remains).

**Test.** The reproducer `detach_truncates_own_stdout`. **Cost:** none expected.
