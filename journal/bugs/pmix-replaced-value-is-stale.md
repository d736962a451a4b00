# A replaced PMIx value stays stale after a fence (open)

The independent tester of the MPI connectors found it. A rank that has read a key gets the old value after the owner
replaces it and both fence.

**Cause.** `PMIx_Get` answers from the client's private `hash` store, and sends no request for a key that it has.

**No server can fix it for such a client.** We checked each step in the sources of OpenPMIx 3.2.3, 4.2.2 and 5.0.8.

1. A response cannot bypass the store. `_getnb_cbfunc` stores it, and then reads the value with the lookup that the next
   get begins with. Only `PMIX_RANK_UNDEF` has a second lookup, which [we use](pmix5-refresh-returns-old-value.md).
2. The server cannot change the store later. The client writes to it only in its own calls, and in the responses to
   initialization, get, refresh, connect, disconnect, spawn, query and allocation. Events and output store nothing.
3. The program makes none of those requests between the two gets. A fence's response has a status; 5.0 also passes it to
   `recv_modex_complete`, which is empty for `hash`.

A response with only the requested key would spare the keys that were not read. But a client merges its pending gets of
one owner into one request, so the others would fail.

**Why Open MPI 4's mpirun is right.** Its clients use `ds21`, a store in shared memory that the server overwrites at each
collecting fence. They read it before asking, and copy nothing into `hash`. With `PMIX_MCA_gds=hash` that mpirun is stale
too. OpenPMIx 5 has no `ds21`, and Open MPI 5's mpirun is stale by default ([measurements](../pmix-speed.md)).

`ds21` would thus fix it for OpenPMIx 3 and 4 only, and only if the library ran the fences and held every node's data.
Its fences are what [succeeded without a participant](pmix-fence-skips-crashed-wrapped-rank.md), so we did not return
to it. `PMIX_GET_REFRESH_CACHE` returns the new value.

**Test.** The reproducer `pmix_replaced_value_is_stale`, which is expected to fail.
