# A rank that had finished was reported dead with its node

The independent tester of the client library found it. The rank had finalized and exited with 0, 2 s before the loss.

**Cause.** The root was never told of normal exits.

**Fix.** A node reports them 100 ms later, and the root records them. At a loss it announces them with the node's other ranks.
Fences and messages still treat them as lost, since their node no longer votes; the dead set, its epoch, PMIx events and the
report omit them. The lost node still gives status 125, because their output may be lost.

**Test.** The reproducer `finalized_rank_in_dead_set` and `JobProtocolTest.RankThatFinishedIsNotDeadWhenItsNodeIsLost`. The
simulator's checks of epochs, growth, deadlines and the result use the set that ranks see. It may omit a lost rank only if the
simulator itself saw that rank exit with status 0. At first they trusted the product's `finished_lost_ranks`, which an independent check found.

**Cost.** At most one report per node and 100 ms while ranks exit and the job goes on, and in a resident tree an update of the
job's record. A rank that exits within about 100 ms before its node's failure still counts as dead.
