# An interrupted `stop` loses the events that the root cannot write

The independent tester of the fixes to `stop` found it. With an unwritable log, a confirmed result is lost if `stop` gets a signal while it waits for a paused daemon. Open.

**Attempt.** `stop` acknowledged the root's unwritten events at once, but saved them only after the tree's end. Saving them before the acknowledgement did not help,
and [caused a loss](bug-root-rotates-away-saved-results.md), so it was undone.

**Cause.** By the code, the signal precedes the handover, which follows a commit that the paused daemon delays. The root then has no client for the events, and stops all the same.

**Test.** `interrupted_stop_discards_received_events`, an expected failure.
