# Nothing said that a linked event log is not written

- **Found** by the independent tester of the operator's tools. After `stop` the results were gone.
- **Cause.** The log follows no symbolic link, so that none can redirect it, and `start` did not check.
- **Fix.** `start` reports it. It still starts the tree, as in 0.2.0, and the root keeps the events in memory.
- **Test.** `linked_event_log_has_no_warning`. A warning is no fix, so `linked_event_log_is_not_written` is expected to fail.
- **Cost.** None.
