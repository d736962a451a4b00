# A double reservation refused a put

Found by the independent tester of the fence fixes. Tests: `fence/double_reservation_refuses_put.sh`,
`StreamTest.StreamsOverSeveralSetsReserveEachBlockOnce`, `StoreTest.BlockIsReservedOnce*`.

Streams over different sets each reserved a number of bytes for the same blocks. Only a later fence released the duplicate, so a put that
fitted was refused, and its fence reported that.

The enter vote and the transfer request now name each owner's blocks (`BlockRange`). The store reserves the union of all streams' ranges, less
the blocks that it holds, and a block takes its space whichever transfer delivers it. The reservation is exact, so the fallback for an upper bound
that did not fit, which received the whole table before the vote, is gone.

Cost: 32 bytes per node with new puts in the vote and request of a fence that can stream, or 64 KB at 2,000 nodes. The time at that size was not measured.
