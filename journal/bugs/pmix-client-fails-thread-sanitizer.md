# ThreadSanitizer reported a race in the client

A tester found status 66 in 18 of 25 runs of an empty Open MPI 5 program.

**Cause.** `PMIx_Notify_event` shared its buffer with the session's thread and released it without the lock. Only the reference count ordered the two, which the sanitizer cannot see in an uninstrumented library.

**Fix.** The event has its own copy.

**Test.** The reproducer `pmix_client_fails_thread_sanitizer`.

**Cost.** One copy of an event's data.
