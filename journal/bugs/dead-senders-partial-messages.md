# Parts of dead senders' messages stayed in the backlog

- **Found by:** the independent tester of the client library.
- **Symptom:** Survivors deadlocked within the promised amounts, and every poll took 1 s.
- **Cause:** Only a watched source's end dropped its partial message.
- **Fix:** A dead source of which the daemon holds no complete message has ended: its partial message and later
  fragments are discarded. A partial message extends a timeout only if it has grown since the last one.
- **Test:** `tests/reproducers/messages/dead_senders_shrink_backlog.sh`, `poll_blocks_after_sender_death.sh`.
- **Cost:** None.
