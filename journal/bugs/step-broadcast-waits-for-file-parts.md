# A step's `--broadcast` timed out if a node of a cold launch lacked the program

A tester found it. The program was on the script's host only, and the step failed with 125 at its launch timeout.

**Cause.** The step's launcher answered the nodes' requests, but the root forwarded a `FilePart` only from the cold launcher's link.

**Fix.** The client service forwards it too.

**Test.** The reproducer `step_broadcast_waits_for_file_parts`.

**Cost.** None. Parts are not numbered, so a reconnection of the step's launcher during the transfer can still fail that step's launch.
