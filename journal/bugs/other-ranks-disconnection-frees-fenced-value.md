# Other ranks' disconnection freed a fence's values

A tester of the connectors found it. Two ranks passed a fence, two others disconnected, and a get failed after the other job's end.

**Cause.** A node counted only connections as users of a job's values.

**Fix.** Fences and groups hold them too ([design](../values-across-jobs.md)).

**Test.** The reproducer `other_ranks_disconnection_frees_fenced_value`.
