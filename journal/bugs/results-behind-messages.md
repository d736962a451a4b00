# Deaths, outcomes and delivered messages waited behind unread messages

- **Found by:** the independent tester of the client library. A review added the outcomes of sends and nonblocking
  fences.
- **Symptom:** With 2 MB unread, `banyan_get_dead_ranks` gave the empty set 12 s after a death. After flush and fence,
  polls found 20 to 43 of 127 delivered messages.
- **Cause:** A poll read at most 256 KiB once and took silence as proof that nothing had happened. The daemon may hold
  more: in its socket queue, its outbox or its inbox.
- **Fix:** Protocol 4. The daemon publishes in a read-only page how many frames carry its current results, written or
  not, and its events name the sources with a complete message in the inbox. A call that would time out first handles
  those frames, for at most 1 s; `banyan_get_dead_ranks` has no such limit. With nothing announced, a poll does not
  depend on the daemon. The order of frames is unchanged, so protocols 2 and 3 are served as before. Rejected: a
  separate control frame, since that socket can be full too, and a round trip per poll, which blocks on a paused daemon.
- **Test:** `tests/reproducers/messages/stale_dead_set.sh`, `poll_misses_delivered_messages.sh`;
  `api_scenarios/unread_messages.cpp`.
- **Cost:** One inherited descriptor and one mapping per rank. A poll with announced results can wait up to 1 s for a
  paused daemon. The new library does not run under an older daemon.
