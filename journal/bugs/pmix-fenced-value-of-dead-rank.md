# A dead rank's fenced PMIx values were stale or missing

The independent tester of the MPI connectors found it. A refresh returned the replaced value with OpenPMIx 5.0 and
nothing with 4.2, and a local key was gone.

**Cause.** A refresh asked only the owner, whose death gave an empty response; the 5.0 client then read its cache. The
library takes a deregistered local rank for a remote one.

**Fix.** An empty response is replaced by the fenced data, or by a later commit that the node has read since. A dead
local rank's keys come from its last commit, which `banyan-pmix` keeps.

**Tests.** The reproducer `pmix_fenced_value_of_dead_rank` and `test_values_outlive_their_owner`.

**Cost.** The server keeps one copy of each commit that it has read and that differs from the fenced one.
