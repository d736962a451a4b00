# A write error at the close of an output file was ignored

**Found by** the independent tester of output and exit statuses: status 0 with 94% of the output lost, on a FUSE file system that reports a quota at
the close, as NFS does.

**Cause.** The launcher checked only `write`, and closed its files after it had decided the status.

**Fix.** `os::flush_file` closes a duplicate and returns the error. The launcher calls it for a job's files at the job's end, and for its own stdout
and stderr; a daemon calls it for each rank's file. A lost root no longer drops the incomplete lines of files.

**Test.** The reproducer `quota_error_at_close_ignored`. **Cost:** the status waits for the write-back on a network file system. Not run on real NFS.
