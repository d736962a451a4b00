# A PMIx fence succeeded without a crashed rank

The independent tester of the MPI connectors found it. A rank's program crashed, its wrapper ran 3 s longer, and the
others' next fence succeeded on every node.

**Cause.** OpenPMIx collects a node's calls and then calls the host once. It counts calls, not ranks, and lowers its
count when a connection closes. The daemon took that one call for an entry of every live local rank.

**Fix.** `banyan-pmix` answers fence, connect and disconnect requests itself (`fence_requests.hpp`). Each call stores
its rank's data, enters the daemon's fence for that rank alone, and gets that entry's outcome. A node would deadlock
if the library got some of the calls, so requests of any size are inspected, in the client's own encoding. Group
operations [followed](pmix-group-hangs-after-death.md).

**Tests.** The reproducer `pmix_fence_skips_crashed_wrapped_rank`, and `test_pmix_fences.py` with clients of PMIx 3.2,
4.2 and 5.0, on one node and on two.

**Cost.** Two frames between server and daemon per rank and fence, instead of per node. A fence within one node now
reaches the daemon, and a commit of over 64 KiB is copied.
