# A blocked stdout held the launcher past the time limit

**Found by** the independent tester of output and exit statuses.

**Cause.** The timer was cancelled before the last flush.

**Fix.** It runs until the launcher exits.

**Test.** The reproducer `time_limit_ignored_with_blocked_stdout`. **Cost:** none expected.
