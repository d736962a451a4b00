# PMI_Abort hung on a stalled pipe, or lost its code to SIGPIPE

**Found by** the independent tester of the clients and connectors: Intel MPI's `MPI_Abort(7)` gave 124 or 141 if a `popen` stream had buffered bytes.

**Cause.** `PMI_Abort` flushed every stream without a timeout, and with `SIGPIPE` at its default action.

**Fix.** It ignores `SIGPIPE`. Each pipe or socket other than stdout and stderr is flushed on its own thread, for at most 8 s. Unlike in
[an earlier version](libpmi-abort-corrupts-files.md), every flush takes the stream's lock, and files have no timeout.

**Test.** The reproducer `blocked_stream_hangs_intel_abort`.

**Cost.** Such a pipe loses the stream's buffer if its reader is more than 8 s behind. The call still waits for the readers of stdout and stderr.
