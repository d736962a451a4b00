# A filter below a leftover process was killed with it

**Found by** the independent tester of the output fixes, with `timeout 60 model > >(gzip > log.gz)`.

**Cause.** An orphan's tree that holds both ends of a pipe is no filter, and was killed as a whole.

**Fix.** Its attached filters are spared, by the rule that signals use, and awaited as orphans.

**Test.** The reproducer `filter_below_killed_orphan`. **Cost:** none expected.
