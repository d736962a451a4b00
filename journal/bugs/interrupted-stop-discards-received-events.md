# An interrupted `stop` loses the events that the root cannot write

The independent tester of the fixes to `stop` found it. With an unwritable log, a confirmed result is lost if `stop` gets a signal while it waits for a paused daemon.

**Attempt.** `stop` acknowledged the root's unwritten events at once, but saved them only after the tree's end. Saving them before the acknowledgement did not help,
and [caused a loss](root-rotates-away-saved-results.md), so it was undone.

**Cause.** By the code, the signal precedes the handover, which follows a commit that the paused daemon delays. The root then has no client for the events, and stops all the same.

**Fix.** Once connected, `stop` defers a termination signal until it has saved the events. It waits at most 10 s for the root.

**Cost.** That delay. A second signal ends the command at once, and only that ends a blocked save.

**Test.** `interrupted_stop_discards_received_events`.
