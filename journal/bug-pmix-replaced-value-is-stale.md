# A replaced PMIx value stays stale after a fence (open)

The independent tester of the MPI connectors found it. A rank that has read a key gets the old value after the owner
replaces it and both fence.

**Cause.** `PMIx_Get` answers from the client's private `hash` store, and sends no request for a key that it has.

**Fix.** None. We read the clients of OpenPMIx 4.2.2 and 5.0.8 for a message with which the server could replace or
delete a cached value. They write to that store only in their own calls and in the responses to initialization, get,
refresh, connect, disconnect, spawn, query and allocation requests. A fence's response carries a status; 5.0 also
passes it to `recv_modex_complete`, which is empty for `hash`. Events store nothing. A get's response cannot bypass
the cache either: the client stores it, and then reads the value from the store.

So no server can fix this for clients with `hash`. The shared store of OpenPMIx 4 would fix it for that release only
(see [pmix-speed.md](pmix-speed.md)); it was not tried again. `PMIX_GET_REFRESH_CACHE` returns the new value.

**Tests.** The reproducer `pmix_replaced_value_is_stale`, which is expected to fail.
