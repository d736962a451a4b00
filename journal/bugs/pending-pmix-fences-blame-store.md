# The limit on pending PMIx fences is reported as that of the store

The independent tester of the PMIx fixes found it: a rank's 1,025th pending fence ends the job with a message that names `--store-limit`, because both limits have one status.

**Fix.** `JobContext` checks that limit before it enters the fence, and the message names it. The job still ends: after an error, the rank's later calls
would pair with the wrong fences, and a queue could deadlock fences over different sets.

**Test.** The reproducer `pending_pmix_fences_blame_store`.

**Cost.** None.
