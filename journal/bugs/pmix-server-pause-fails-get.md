# A pause of banyan-pmix failed a waiting get

The independent tester of the MPI connectors found it. The key was committed after 1 s, during a pause of 2.8 s.

**Cause.** The library's 2 s timer ran before it read the queued commit. The daemon's timer for other nodes' ranks
had the same race.

**Fix.** The server reads the owner's connection before it fails a local get
([LocalGets](pmix-timeout-ignored-for-local-owner.md)). The daemon gives up only on the response to a request that
it sent after the 2 s.

**Test.** The reproducer `pmix_server_pause_fails_get`.

**Cost.** A get of a missing key fails up to 50 ms later.
