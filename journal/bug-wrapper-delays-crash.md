# Open: a wrapper hides a libbanyan program's crash

**Found by** the review of the promises (W10).

**Cause.** The rank is the wrapper, which also holds the session's socket, so the daemon sees nothing until it exits.

**No attempt yet.** The daemon could watch the process that calls `banyan_init`. It cannot get that process's status, so the job would lose the
wrapper's status, which release 0.2.0 documents, unless the root can replace a recorded cause.

**Test.** `wrapper_delays_crash`, expected to fail.
