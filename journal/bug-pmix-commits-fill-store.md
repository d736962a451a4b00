# Repeated PMIx commits fill the store (open)

The independent tester of the clients found it. 2.4 MiB of keys, committed before 300 fences, exceed a store of 256 MiB.

**Cause.** A rank's keys are one value, and the store never frees a replaced value.

**Fix.** None was tried. The job ends with a message that names the limit. Storing only each commit's new entries would
fix it, but a get would then have to join them.

**Test.** The reproducer `pmix_commits_fill_store`, which is expected to fail.
