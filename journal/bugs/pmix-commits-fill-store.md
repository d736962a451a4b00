# Repeated PMIx commits filled the store

The independent tester of the clients found it. 2.4 MiB of keys, committed before 300 fences, exceeded a store of 256 MiB.

**Cause.** A rank's keys were one value, and the store never frees a replaced value.

**Fix.** A commit that changes at most half of the rank's bytes is stored as a delta under a key of its own, and a reader
joins them (`rank_data.hpp`). The whole value is stored again before half of the joined bytes are obsolete. A value that
lists its deltas was rejected: records become visible in any order, so it could name one that is absent.

**Tests.** The reproducer `pmix_commits_fill_store`, and `test_get_returns_the_latest_of_many_commits` for the joining.

**Cost.** 4 bytes per rank, and one more lookup per get. A response can be twice as large if the owner has replaced values.
