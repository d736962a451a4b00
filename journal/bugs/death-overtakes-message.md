# A receive from any rank reported a death before a delivered message

- **Found by:** the independent tester of the client library.
- **Symptom:** `BANYAN_ERR_RANKS_LOST` came first, and the dead rank's confirmed message after it.
- **Cause:** The library knew only the messages that had been pushed to it whole.
- **Fix:** The dead set arrives with the sources whose messages the daemon still holds. The error waits until there is
  none, and until the frames announced before the call are handled.
- **Test:** `tests/reproducers/messages/death_overtakes_delivered_message.sh`;
  `polls_give_delivered_messages_before_a_death`; `message_any_source_test.cpp`.
- **Cost:** None.
