# A job that a GPU rank had submitted got that rank's GPU on every host

A tester found it. The second host's rank had the first host's UUID.

**Cause.** The launcher sent the rank's list, and a node outside a scheduler's job keeps a list that it is sent.

**Fix.** The launcher undoes the assignment ([variable-origins.md](../variable-origins.md)).

**Test.** The reproducer `successor_gets_submitters_gpu`.

**Cost.** See that file.
