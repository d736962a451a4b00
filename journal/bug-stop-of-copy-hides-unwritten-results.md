# `stop` with a copy of the tree file moved results without a message

The independent tester of the fixes to `stop` found it. `wait` with the original file then found no result.

**Cause.** `stop` appends the root's unwritten events beside the file that it was given, as `wait` reads them there.

**Fix.** It names that log on stderr. The tree file does not record the original's path.

**Test.** `stop_of_copy_hides_unwritten_results`, which failed without the fix.

**Cost.** None while the root can write its log.
