# `--broadcast` failed with `--spare-nodes`

The independent tester of launches found it: every host without the program counted as failed.

**Cause.** The program's original path was among the paths that a daemon checks before its callback.

**Fix.** A broadcast program is not required.

**Test.** The reproducer.

**Cost.** None.
