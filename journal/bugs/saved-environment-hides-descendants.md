# A descendant with another job's id belonged to no job

**Found by** the independent tester of output and exit statuses, with a script that sources a saved environment.

**Cause.** `BANYAN_JOB_ID` took precedence over the tag, even if it named no running job.

**Fix.** A non-zero tag decides. The variable counts only beside the tag 0, which a process also gets by resetting its limits, and only if it names a
running job.

**Test.** The reproducer `saved_environment_hides_descendants`. **Cost:** none expected.
