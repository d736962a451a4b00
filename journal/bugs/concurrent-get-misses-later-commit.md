# A concurrent PMIx get misses a key that is committed later (open)

A developer reproduced a tester's lead with libpmix 3.2, 4.2.2 and 5.0.8. Without a fence, a rank starts gets of two keys that their owner commits
one after the other, and the second fails with `PMIX_ERR_NOT_FOUND`. Each library's own `mpirun` gives the same result. Concurrent gets of
keys that are already committed succeeded, with local and remote owners.

**Cause.** The client [sends one request for all pending gets of one owner](concurrent-undefined-gets-miss-keys.md), and ends them all with its response.

**No server can fix it.** It sees the same bytes as for a single get, whose response must not wait for further commits.

**Test.** The reproducer `concurrent_get_misses_later_commit`, an expected failure.
