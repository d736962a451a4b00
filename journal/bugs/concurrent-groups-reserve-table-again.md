# Concurrent groups each reserved the whole table

Found by the tester of the core. Tests: `fence/concurrent_groups_reserve_table_again.sh`, `FenceTest.ConcurrentGroupsReserveEachBlockOnce`.

Disjoint groups on the same nodes fenced at once. With a table of 1 MiB and a limit of 8 MiB, 10 to 15 of 32 groups got
`BANYAN_ERR_LIMIT_EXCEEDED`, and their puts were dropped.

A node contributes all of its unreplicated blocks to each fence, and each collected transfer reserved its own byte count for them.
[Streams had the same mistake](double-reservation-refuses-put.md). Now every enter vote names its blocks, every transfer reserves by block,
and reservations by byte count are gone. Waiting for another fence's reservation was not tried, because it can deadlock across nodes.

`FenceRound::prepare_space` still compares an upper bound with the free space. Near the limit it can therefore wait for earlier streams, or with
`--fence-data stream` release their reservations, although the shared blocks would fit.

Cost: fences that cannot stream now also carry 32 bytes per node with new puts in the vote and the transfer request. A node sorts the ranges of
all open transfers whenever one begins or ends. The time was not measured.
