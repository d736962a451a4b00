# Fetched values count twice

Found by the review of the known bugs. Test: `fence/fetched_values_count_twice.sh`.

A record that a get fetches is stored apart from its block, whose space stays reserved. So gets can make a later fence return
`BANYAN_ERR_LIMIT_EXCEEDED` although `collect` would fit. The default is affected only in jobs that any death ends.

The record's space cannot be freed, because its reader keeps the pointer, and not charging it would break `--store-limit`.

Tried: a node that has reserved the table pulls the owner's whole contribution for each miss, and stores no single record. The reproducer passed.
But a sparse wireup at 256 x 16 on four CPUs took 11.4 s (11.0-11.9) in place of 6.4 s (5.8-7.3; 3 runs each), and six of `StreamTest`'s cases failed,
among them the fault test `GetsAvoidSilentNodesWithinASecond`. That is worse than a reported, documented limit error, so it was undone.

Not tried: writing the record at its offset in the block, which needs the block's name in each `RecordPiece`. With huge pages, scattered gets would then
allocate most of the table, which is the cost that streaming avoids.

**Fixed** by the [headroom](../store-accounting.md).
