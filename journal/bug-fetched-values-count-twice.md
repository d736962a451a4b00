# Fetched values count twice (open)

Found by the review of the known bugs. Expected failure: `fence/fetched_values_count_twice.sh`.

A record that a get fetches is stored apart from its block, whose space stays reserved. So gets can make a later fence return
`BANYAN_ERR_LIMIT_EXCEEDED` although `collect` would fit. The default is affected only in jobs that any death ends.

Not attempted. The record's space cannot be freed, because its reader keeps the pointer, and not charging it would break `--store-limit`.
The fix is to write it at its offset in the block, which needs the block's name in each `RecordPiece`. With huge pages, scattered gets would then
allocate most of the table, which is the cost that streaming avoids.
