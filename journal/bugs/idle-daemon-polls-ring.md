# An idle daemon polled a send ring

- **Found by:** the independent tester of the client library.
- **Symptom:** 3,500 wake-ups per second while the rank computed.
- **Cause:** The ring's next entry waited for a fragment in the library's buffer, so the ring never became empty.
- **Fix:** A poll without progress stops the timer, and the next fragment on the socket restarts it.
- **Test:** `tests/reproducers/messages/idle_daemon_polls_ring.sh`.
- **Cost:** None.
