# A waiting get counted as a pending fence

A tester found it. The 1,024th `banyan_ifence` was refused while another thread waited in a get.

**Cause.** The limit applied to a map that also holds fetches.

**Fix.** The check subtracts the pending fetches.

**Test.** The reproducer `streamed_get_counts_as_pending_fence`.

**Cost.** None.
