# `banyan status` ignored a write error

The independent tester of the operator's tools found it.

**Cause.** Its output was not checked when it was flushed.

**Fix.** The check of stdout at every command's exit, which came with [bug-file-size-limit-kills-launcher](file-size-limit-kills-launcher.md).

**Test.** The reproducer.

**Cost.** None.
