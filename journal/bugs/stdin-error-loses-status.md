# A read error on stdin lost its status to the failure that it caused

**Found by** an independent tester, by reading; the new test showed status 3.

**Cause.** The root's result took precedence over every cause of the launcher, but the root never hears of this one.

**Fix.** It is the first cause if no job has failed before.

**Test.** `test_read_error_on_stdin_precedes_the_failure_that_it_causes`. **Cost:** none expected.
