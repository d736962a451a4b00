# A get with PMIX_OPTIONAL misses a fenced key (open)

A developer reproduced a tester's lead with libpmix 3.2, 4.2.2 and 5.0.8, on one node and on two: `PMIX_ERR_NOT_FOUND` after a collecting fence.

**Cause.** `pmix_common.h` defines the directive as "look only in the client's local data store", and `get_data` sends no request.

**No server can fix it for a client of the `hash` store,** because [a fence's response stores nothing there](pmix-replaced-value-is-stale.md).
Open MPI 5's `mpirun` gives the same result, and so does that of Open MPI 4 with `PMIX_MCA_gds=hash`. With its default, `ds21`, the latter finds
the key; the linked entry says why banyan does not use that store. `PMIX_IMMEDIATE` asks the server without waiting.

**Test.** The reproducer `optional_get_misses_fenced_key`, an expected failure.
