# PMIx_Get with PMIX_RANK_UNDEF missed other nodes' keys

The independent tester of the MPI connectors found it. After a fence, only the keys of the reader's node were found.

**Cause.** The get was left to the library, which has no data of other nodes.

**Fix.** `banyan-pmix` searches the local ranks' commits, and then the fenced data of all ranks in order. A client of
PMIx 3.2 still failed: without `PMIX_VERSION` it takes the server for 3.0, and looks for the result among the job's
keys. It now gets the entry as one of those.

**Tests.** The reproducer `pmix_undefined_rank_get` and `test_get_without_a_rank_finds_the_keys_of_all_nodes`.

**Cost.** Such a get scans the table, and fetches it after a streamed fence.
