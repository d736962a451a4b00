# A refreshing PMIx get of the own rank reverted a put

**Found by** the independent tester of the clients and connectors: with OpenPMIx 5, a rank read its old value after the fence, and its peers the new one.

**Cause.** The server library answered with the rank's committed entries, which the client stores over its uncommitted ones (`refcb` in `pmix_client_get.c`).

**Fix.** The response to a refresh of the own rank has no entries.

**Test.** The reproducer `refresh_reverts_own_value`.
