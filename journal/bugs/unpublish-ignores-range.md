# PMIx_Unpublish removed the names of all ranges

A tester of the connectors found it. Removing a job's name also removed the tree's.

**Cause.** The root did not read the request's range.

**Fix.** It does. A call without `PMIX_RANGE` still concerns all ranges, as in 0.4.0.

**Test.** The reproducer `unpublish_ignores_range`, and `UnpublicationWithARangeKeepsOtherRanges`.
