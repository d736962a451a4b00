# A refused run kept the previous run's report

**Found by** the independent tester of output and exit statuses: status 125 beside a report with status 0.

**Cause.** The connection to the tree and the placement could fail before the files were opened.

**Fix.** Every failure other than a usage error passes one handler, which replaces the report, the trace and the log.

**Test.** The reproducer `stale_report_after_node_loss`. **Cost:** none expected.
