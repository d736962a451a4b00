# A PMIx get without an owner overflowed the daemon's stack

A tester found it. Up to 6 of 256 healthy daemons crashed.

**Cause.** While a chunk's contributions were published one by one, a later one was stale but not missing. Its fetch completed inline, and the search repeated it without end.

**Fix.** No completion runs inside its request (`DeferredCompletions`).

**Test.** The reproducer `ownerless_get_crashes_daemon`, and `NoCompletionRunsInsideItsRequest`.

**Cost.** A fetch that needs no network takes one more pass of the event loop.
