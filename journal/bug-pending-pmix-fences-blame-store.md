# The limit on pending PMIx fences is reported as that of the store

The independent tester of the PMIx fixes found it: a rank's 1,025th pending fence ends the job with a message that names `--store-limit`, because both limits have one status.

**Open.** There was no time for an attempt.

**Test.** The reproducer, as an expected failure.
