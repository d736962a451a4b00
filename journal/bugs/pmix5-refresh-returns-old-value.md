# OpenPMIx 5 refreshed neither local keys nor those without an owner

The independent tester of the clients found it. A get with `PMIX_GET_REFRESH_CACHE` returned the replaced value.

**Cause.** The library answers a refresh with the remote scope only. For `PMIX_RANK_UNDEF` the client stores the response
where it never looks.

**Fix.** `banyan-pmix` answers a local owner's refresh from its commits. It returns the result of a get without an owner as
a key of the job, which clients from 5.0.5 on do not find again, so they ask each time. A value that a get with an owner has
cached still needs a refresh with that owner.

**Test.** The reproducer `pmix5_refresh_returns_old_value`.

**Cost.** None.
