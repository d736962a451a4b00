# banyan_abort after banyan_finalize ended nothing

A tester of the library found it. Below a wrapper the job had status 0.

**Cause.** Without a session the call only exited.

**Fix.** It sends the abort to the socket of the session token, and waits for one byte. An older daemon closes the stream, so the protocol's version is unchanged.

**Test.** The reproducer `abort_after_finalize_ends_nothing`.
