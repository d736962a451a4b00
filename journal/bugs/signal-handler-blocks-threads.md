# A signal handler on the leader's thread blocked other threads

- **Found by:** the independent tester of the client library.
- **Symptom:** A poll took 5 s while a handler ran on another thread.
- **Cause:** Only the leader read the sockets.
- **Fix:** Any call reads them and wakes the leader. A blocked follower checks every 0.5 s, and every 1 ms once it has
  found the leader late.
- **Test:** `tests/reproducers/messages/signal_handler_blocks_other_threads.sh`.
- **Cost:** A second blocked thread wakes twice per second.
