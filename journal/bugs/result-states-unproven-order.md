# A result named one first cause where the order was unproven

**Found by** the simulator and two reproducers; [the order of causes](../order-of-causes.md) shows that no rule can be right in them.

**Fix.** The status is unchanged, and the line adds `possibly earlier:` with the other failure in three cases:

| Cause | Also named |
|---|---|
| A crashed node that has not answered since a rank's failure | that failure, if it preceded the declaration |
| A rank's exit that the root has timed after an abort's announcement | the abort |
| A `kill`, time limit or loss that an earlier root has recorded | the earliest failure that preceded `EndJob` on its node, and follows the cause's lower bound by less than 10 s |

A new root does not know of an abort's announcement, and two ranks' failures within 25 ms are still ordered by arrival.

**Test.** `NamesAnAbortThatMayHavePrecededAnExit`, `NamesAFailureWhoseLeadIsTooSmallToProve` and `DelayedFailureAfterANodesLastAnswerDoesNotReplaceItsLoss`.
**Cost:** a longer line, also where a crash has in fact provoked the rank's failure.
