# With `--broadcast`, one member's missing directory stopped the ensemble

The independent tester of the MPI connectors found it: no member ran, and the message named neither member nor directory.

**Cause.** The launcher's search for a member's program threw for the whole request.

**Fix.** The error travels in that member's job and fails only it. Leaving the search to the nodes would silently run their own version.

**Test.** The reproducer.

**Cost.** None.
