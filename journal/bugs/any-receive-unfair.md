# A paused receive from any rank served only the lowest rank

- **Found by:** the independent tester of the client library.
- **Symptom:** Six of eight senders got no turn in 400 messages, and one computing sender blocked all others.
- **Cause:** The library requested the lowest rank with a partial message and never another. The inbox also served
  several requests lowest first.
- **Fix:** The inbox chooses: sources with queued fragments or a partial message in turn, one at a time, until the
  message is complete or the source stalls; delivered messages never wait for it. All its choices rotate. A first
  version chose only among queued fragments, and skipped sources that had no credit at their turn.
- **Test:** `tests/reproducers/messages/any_receive_starves_senders.sh`, `any_receive_waits_for_idle_sender.sh`;
  `message_any_source_test.cpp`.
- **Cost:** Each stalled sender delays other large messages by 50 ms, or 1 s beyond a backlog of 48 MiB, and leaves its
  part in the receiver.
