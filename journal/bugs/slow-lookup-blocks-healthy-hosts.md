# With agents, a slow lookup held up healthy hosts

The independent tester of launches found it: their members failed with "no response".

**Cause.** asio runs all lookups in order on one thread.

**Fix.** Each lookup has its own thread.

**Test.** The reproducer.

**Cost.** One short thread per agent spawn.
