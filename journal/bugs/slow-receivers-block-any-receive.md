# Two slow receivers kept a receive from any rank from its message

- **Found by:** the independent tester of the client library; the remainder of
  [the same bug with a named source](slow-receivers-block-third-rank.md).
- **Symptom:** One byte arrived after 15 s, when the slow receivers read.
- **Cause:** Only the sender's library knew of the message, so the receiver had no source to allow an overdraft.
- **Fix:** A sender with a full window sends an `Offer` to each destination that has messages queued and none in
  flight, one per round trip. A receive from any rank that has been blocked for 0.1 s awaits one offering source
  (`AwaitedSources`), and a further one after each 50 ms without a fragment, because the first may be computing.
  Awaiting all at once could leave many senders' only overdraft behind a receiver that takes one message and then
  computes. That can still happen, if many awaited senders resume within one round trip; it delays them until that
  receiver's next call. As with a named source, a receive with a timeout below 0.1 s allows no overdraft.
- **Test:** `tests/reproducers/messages/slow_receivers_block_any_receive.sh`,
  `tests/reproducers/messages/any_receive_from_full_windows.sh`.
- **Cost:** Two small records per round trip for a sender with such destinations, and a set of offering ranks per
  receiver. An all-to-all of 3 x 64 KiB by `banyan_isend` at 2 x 48 ranks on four CPUs of a loaded machine took
  2.28 s (2.11-3.26), and 1.94 s (1.79-3.23) before; medians of 5 alternating runs.
