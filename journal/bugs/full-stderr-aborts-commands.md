# Commands aborted if stderr was on a full disk

The independent tester of the last fixes found it. `wait` gave 134 instead of the job's status, also in 15abd60.

**Cause.** `fmt::print` throws after a write error, also within the handlers of exceptions.

**Fix.** The commands' messages go through `print_diagnostic`, which ignores that error.

**Test.** `full_stderr_aborts_commands`, which failed without the fix.

**Cost.** None.
