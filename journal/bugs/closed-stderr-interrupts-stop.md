# `stop` died of `SIGPIPE` before it removed the tree file

The independent tester of the last fixes found it. It was a regression of 9bd617ee.

**Cause.** A new message went to a stderr whose reader had exited.

**Fix.** `stop` ignores `SIGPIPE`.

**Test.** `closed_stderr_interrupts_stop`, which failed without the fix.

**Cost.** None.
