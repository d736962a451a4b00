# Open: banyan_ifence blocks while the daemon is paused behind a large send

**Found by** a tester. After a `banyan_isend` of 16 MiB, the call returned only when the daemon resumed.

**Cause.** The request follows the queued fragments on the rank's socket, which is full, and the call waits until the socket has taken it.

**Not built.** Returning with the request still queued, at once or after a timeout, would enter the fence only at the rank's next call. The library has no thread, so a rank that then computes
would hold up all other participants, also without any fault. A larger socket buffer for this request fails with the default `wmem_max`, which is below one batch of fragments. A fix needs a second channel
for the queued bytes, such as a memfd on the event socket.

`banyan_prefetch` had the same wait. It is only a hint, so it now leaves its request to a later call.

**Test.** `ifence_blocks_during_daemon_pause`, expected to fail.
