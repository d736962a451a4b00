# A get with PMIX_RANK_UNDEF ignored its timeout

A tester reported it as a lead, and a developer reproduced it. Of 12 gets with a timeout of 10 s, 11 missed a key that came after less than 1 s.

**Cause.** On several nodes `banyan-pmix` searched once. On one node it left a miss to OpenPMIx, which did not wait for the key either.

**Fix.** `OwnerlessGets` keeps the get, and searches again after each local commit, after each fence and at the timeout. Another node's key still needs
a fence: without one, the get would have to poll every node.

**Tests.** The reproducer `pmix_undefined_get_ignores_timeout` and `test_get_without_a_rank_ends_at_its_timeout`.

**Cost.** Without a timeout or `PMIX_IMMEDIATE`, a get of an absent key now takes 2 s on several nodes too, like one that names the owner.
A waiting get has a thread in the server.
