# An accept failed at once after a client had died

A developer found it in a review of the new handshake, before any release had it.

**Cause.** A handshake that failed in `PMIx_Connect` kept its peer, so the next lookup on that port ended with the dead client.

**Fix.** Each handshake starts without a peer, unless it is a spawn's.

**Test.** The reproducer `accept_fails_after_failed_client`.
