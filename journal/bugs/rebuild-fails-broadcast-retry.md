# The retry of a `--broadcast` job fails after a rebuild (open)

A tester found it. On a resident tree the program was rebuilt after the first attempt had started, and the retry failed with 125.

**Cause.** Each attempt reads the files again, and refuses any with other checksums, so no wrong version runs.

**Fix.** None yet, and none was built. The first attempt's copies do not suffice, because a retry follows the loss of their nodes, and the
launcher may have exited. The files would have to be stored with the queue until the job's end.

**Test.** The reproducer `rebuild_fails_broadcast_retry`, an expected failure.
