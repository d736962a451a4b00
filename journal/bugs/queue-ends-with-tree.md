# Open: a tree's queue ends with the tree

**Found by** the review of the project's records.

**Cause.** The queue is replicated in the daemons' memory. The event log records each submission, but not its environment.

**Fix.** None: restarting a queue would be a new feature. `wait` gives 125 for such a job.

**Test.** `queue_ends_with_tree`, expected to fail.
