# Two slow receivers kept a third rank's blocked receive from its message

- **Found by:** the independent tester of the client library.
- **Symptom:** One byte arrived after 15 s, when the slow receivers read. A send to a dead rank stayed blocked in the
  same way.
- **Cause:** Two destinations can take the whole send window, and the daemon, which serves requests and fails sends, had
  not seen the message.
- **Fix:** A receive from a named rank that has been blocked for 0.1 s tells the source, which may then exceed its
  window by one eighth of a fragment at a time; the daemon's 56 MiB still hold. The library fails queued messages to a
  dead rank itself. A receive from any rank has no source to tell, and needed
  [its own fix](slow-receivers-block-any-receive.md).
- **Test:** `tests/reproducers/messages/slow_receivers_block_third_rank.sh`; `death_fails_send_behind_slow_receivers`.
- **Cost:** Two small records for each receive that blocks for over 0.1 s.
