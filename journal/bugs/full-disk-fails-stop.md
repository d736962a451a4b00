# `stop` crashed if its log and stderr were on a full disk

The independent tester of the fixes to `stop` found it. It was a regression of 8f7a2cdb: `stop` aborted with 134 and left the tree file.

**Cause.** `fmt::print` throws after a write error, also in the top-level handler.

**Fix.** Both write without throwing. `stop` removes the file, and returns 125 because the events are lost.

**Test.** `full_disk_fails_stop`, which failed without the fix.

**Cost.** None while the root can write its log.
