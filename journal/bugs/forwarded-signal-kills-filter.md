# A forwarded SIGUSR1 killed the rank's filter

**Found by** the independent tester of output and exit statuses: the whole log was lost, with status 0.

**Cause.** As in bugs/ended-job-kills-filter-at-once.md.

**Fix.** The same.

**Test.** The reproducer `forwarded_signal_kills_filter`. **Cost:** none expected.
