# Delayed nonblocking sends did not continue

- **Found by:** the independent tester of the client library.
- **Symptom:** Later `banyan_isend` calls never reopened the window, and beside a blocked thread an isend that found the
  socket full was never written.
- **Cause:** A call that did not block never read. The leader chose its poll events before the write blocked, and
  nothing could wake it.
- **Fix:** Every call first reads the announced frames if sends are delayed. An eventfd wakes the leader.
- **Test:** `tests/reproducers/messages/isend_never_reopens_window.sh`, `isend_stalls_beside_blocked_thread.sh`.
- **Cost:** One more descriptor in each rank.

`death_fails_queued_nonblocking_sends` then failed once under TSan: it expected the limit after exactly 65,536 calls, but these calls now send the first messages. It allows the two that the receiver may take in.
