# A replaced root logged a false result

- **Found** by the independent tester of the operator's commands. The last event of a successful job said 124.
- **Cause.** The root logged before the commit.
- **Fix.** See [the missing results](log-loses-results-at-root-crash.md).
- **Test.** The reproducer `operator/cut_off_root_logs_false_result`, and the `admission` simulation.
- **Cost.** None.
