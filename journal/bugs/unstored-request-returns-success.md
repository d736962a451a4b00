# `run --detach` and `kill` returned 0 for what a power loss undid

- **Found** by a tester. A submitted job was unknown after the resume, and a killed one ran.
- **Cause.** Both only printed the failure.
- **Fix.** Both wait for the store, write it themselves if the root cannot, and otherwise return 123.
- **Test.** The reproducer `queue_store/unstored_request_returns_success`.
- **Cost.** `kill` takes one more round trip and waits for a sync.
