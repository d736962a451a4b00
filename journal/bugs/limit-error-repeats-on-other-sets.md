# The limit error repeats on other sets

Found by the independent tester of fences; the last two effects by the review of the known bugs. Tests: `fence/limit_error_repeats_on_other_sets.sh`,
`FenceTest.AbandonedValuesAreVisibleOnNoNode`, `AbandonedBlocksDoNotCountAgainstALaterTable`.

Abandoned blocks were marked as delivered to the failed fence's nodes. So every other set sent them again and failed; nodes that had received
them published them with the next version, and disagreed with the others; and they inflated the size of later tables.
A block is now abandoned for all nodes and leaves the owner's total, and a fence publishes exactly the blocks that it has carried.

**Cost.** No node publishes an abandoned block, even if it has received it.
