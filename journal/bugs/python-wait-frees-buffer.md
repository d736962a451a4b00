# Python's wait freed a buffer that finalize was sending

- **Found by:** the independent tester of the client library.
- **Symptom:** A receiver got 4.5 MB of wrong bytes, with status 0.
- **Cause:** `wait` dropped its reference after every status but a timeout. `BANYAN_ERR_DISCONNECTED`, which a call gets
  once another thread finalizes, is no outcome.
- **Fix:** Only the two outcomes, delivered and failed, release the buffer.
- **Test:** `tests/reproducers/bindings/python_wait_frees_buffer.sh`.
- **Cost:** None.
