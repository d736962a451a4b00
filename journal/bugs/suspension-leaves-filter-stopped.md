# Ctrl-Z during a rank's exit left its filter stopped

**Found by** the independent tester of output and exit statuses.

**Cause.** SIGCONT went only to the groups of ranks that had not been reaped.

**Fix.** SIGSTOP and SIGCONT go to every descendant of the job, and a suspension does not count against their timeouts.

**Test.** The reproducer; `test_suspension_stops_an_exited_ranks_filter_and_its_timeout`, which has no race. **Cost:** none expected.
