# A resident job's report had no fence phases

**Found by** the independent tester of output and exit statuses.

**Cause.** The submitter dropped every phase after the start, to filter repetitions.

**Fix.** It drops only the launch's phases.

**Test.** The reproducer `resident_report_lacks_fences`. **Cost:** none expected.
