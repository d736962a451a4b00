# `stop` with a copy of the tree file moved results without a message

The independent tester of the fixes to `stop` found it. `wait` with the original file then found no result.

**Cause.** `stop` appends the root's unwritten events beside the file that it was given, as `wait` reads them there.

**Fix.** It names that log on stderr. The tree file has the optional field `original_path`, and `stop` also appends beside that file
if it still holds this tree. After a rename of the original, only the copy's log gets the events.

**Test.** `stop_of_copy_hides_unwritten_results`, which requires the result in the original's log.

**Cost.** None while the root can write its log.
