# A put aborted the rank when memory was short

- **Found by:** a lead of the independent tester of the client library.
- **Symptom:** `libbanyan: out of memory` and SIGABRT.
- **Cause:** The output buffer was a `std::vector`, whose failed allocation aborts.
- **Fix:** The buffer comes from `realloc`, and the put returns `BANYAN_ERR_LIMIT_EXCEEDED`.
- **Test:** `tests/reproducers/store/put_aborts_without_memory.sh`.
- **Cost:** None.
