# A full disk left an invalid line in the event log

- **Found** by the independent tester of resident trees. Half an event was followed by the whole one, on one line.
- **Cause.** After a partial write the whole batch was appended again.
- **Fix.** The writer truncates the partial line and keeps only the unwritten ones. It also checks `close`, and a new root ends a line that its killed
  predecessor left.
- **Test.** The reproducer `tree/log_corrupt_after_full_disk`.
- **Cost.** None.
