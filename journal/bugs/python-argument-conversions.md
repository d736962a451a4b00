# Python truncated a broadcast and polled on a negative timeout

- **Found by:** the independent tester of the client library.
- **Symptom:** A broadcast of 8 doubles returned 8 bytes, and `recv(0, -1)` raised `TimedOutError` at once.
- **Cause:** `len` counts elements, and `encode_timeout` clamped to 0.
- **Fix:** `broadcast` takes the buffer's bytes, and a negative timeout waits indefinitely, as in C.
- **Test:** `tests/reproducers/bindings/python_argument_conversions.sh`.
- **Cost:** A program that passes a computed, possibly negative remaining time must now clamp it to 0.
