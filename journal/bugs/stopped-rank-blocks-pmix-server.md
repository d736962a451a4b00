# A stopped rank blocked its node's PMIx server

The independent tester of the core found it. The rank waited for a value of 8 MiB, and a local peer's fence never returned.

**Cause.** Our responses were written with a blocking loop on the library's only thread.

**Fix.** The rest of a response is queued, and a thread waits for the socket. The library's own writes to that client wait
behind the queue.

**Test.** The reproducer `stopped_rank_blocks_pmix_server`.

**Cost.** One short-lived thread each time a response fills a socket.
