# Other threads' calls during banyan_finalize

- **Found by:** the independent tester of the client library. The second finalize was a lead of the same tester.
- **Symptom:** `banyan_abort` ended only its own rank, a blocked `banyan_send` stayed blocked, and a second
  `banyan_finalize` returned while the first still sent.
- **Cause:** The library counted as closed from the start of the flush, and the flush included sends that had not
  returned.
- **Fix:** A finalizing phase, in which an abort is sent and a second finalize waits. Blocked sends are cancelled,
  unless an isend to the same rank follows one: that would leave a gap.
- **Test:** `tests/reproducers/fence/abort_during_finalize_ends_nothing.sh`,
  `tests/reproducers/messages/finalize_leaves_calls_blocked.sh`; `concurrent_finalize_waits_for_sends`.
- **Cost:** None.
