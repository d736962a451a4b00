# The host of a frozen successor root outlives stop

The independent tester of the core found it. The daemon ran for about 2 s after `stop` had returned 0.

**Cause.** It sends `SubtreeStopped`, and only then waits for its frozen roots.

**Open.** There was no time for an attempt.

**Test.** `stop_leaves_host_of_frozen_root`, an expected failure.

**Later.** [A redesign](../confirmed-events.md) took up what this entry leaves open.
