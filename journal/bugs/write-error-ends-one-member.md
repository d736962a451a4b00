# A write error on a shared file ended only one member

**Found by** the independent tester of output and exit statuses.

**Cause.** Only the job whose write failed was aborted.

**Fix.** A file knows its jobs, and its first error aborts all of them.

**Test.** The reproducer `write_error_ends_one_member`. **Cost:** none expected.
