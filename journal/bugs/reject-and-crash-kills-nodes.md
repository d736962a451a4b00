# With a rejected path to the root, another daemon's crash ended a healthy node

The independent tester of request histories found it: the node logged that the root had crashed.

**Cause.** A refusal by the node that it asked to confirm the crash counted as the confirmation.

**Fix.** It asks the next node, and gives up after eight, or when none is left.

**Test.** The reproducer, and `CrashOfTheSecondNodeDoesNotConfirmARejectedPathToTheRoot`.

**Cost.** None.
