# The root rotated the log after `stop` had appended to it

The independent tester of the last fixes found it. It was a regression of 9bd617ee: with a tiny file size limit on the root, earlier results were overwritten.

**Cause.** `stop` appended the unwritten events while the root still ran.

**Fix.** That order is undone.

**Test.** `root_rotates_away_saved_results`, which failed without the fix.

**Cost.** None.
