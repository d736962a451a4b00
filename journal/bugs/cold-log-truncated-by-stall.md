# A stalled file system truncated a cold log

- **Found** by the independent tester of the operator's tools. After a stall of 3 s, `run --log` returned 0 with 0 of 4 results in the file.
- **Cause.** The root waited 200 ms for the write, and treated a timeout as success.
- **Fix.** The last result follows the write, and the event loop does not block. After 5 s the root reports a failed write.
- **Cost.** With a stalled log, a cold run returns up to 5 s later.
- **Test.** The reproducer `queue/cold_log_truncated_by_stall`.
