# Unread replies silenced the event descriptor

- **Found by:** the independent tester of the client library.
- **Symptom:** After 500 small sends, neither a message nor a death made the descriptor readable.
- **Cause:** The daemon wrote nothing while either socket had a backlog, and a rank that only polls never reads the
  session socket.
- **Fix:** Events wait only for the event socket. The barrier page then publishes the frame count without the outcome.
- **Test:** `tests/reproducers/messages/event_descriptor_silent_after_sends.sh`.
- **Cost:** None.
