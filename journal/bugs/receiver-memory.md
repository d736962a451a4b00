# A receiver's memory was not bounded by its backlog

- **Found by:** the independent tester of the client library.
- **Symptom:** A gather took 3 GB of address space and, under `ulimit -v`, disconnected the receiver. One poll of each
  of 63 sources took 994 MiB.
- **Cause:** A message was allocated whole at its first fragment, and a request outlived its timeout.
- **Fix:** Beyond 32 MiB of capacity, partial messages grow by doubling. A timeout withdraws the request after one more
  pull, and from 48 MiB on a poll requests an undelivered message only if the application has passed over the queued
  ones.
- **Test:** `tests/reproducers/messages/gather_exhausts_address_space.sh`, `polled_sources_exceed_backlog.sh`.
- **Cost:** Partial messages beyond 32 MiB are reallocated.
