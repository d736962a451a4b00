# A tree with a linked event log lost its results

- **Found** by the independent tester of the operator's tools. After `stop` the results were gone.
- **Cause.** The log follows no symbolic link, so that none can redirect it, and `start` did not check. A directory, a FIFO or a
  write-protected file had the same effect.
- **Fix.** `start` refuses all of these before it spawns anything. A first change only warned. Following the link was rejected: rotation
  would rename a file in another directory, such as `/dev/null` or another tree's log.
- **Test.** `linked_event_log_is_not_written`. It replaces `linked_event_log_has_no_warning`, which a warning satisfied.
- **Cost.** Such a `start` succeeded in 0.2.0, whose documents did not offer links.
