# PMI_Abort hung while another thread read a stream

**Found by** the independent tester of the clients: Intel MPI's `MPI_Abort` ended nothing while a thread was blocked in `fgets`.

**Cause.** `PMI_Abort` called `fflush(NULL)`, which locks input streams too.

**Failed attempt.** `fcloseall` on another thread, for at most 2 s, [corrupted and lost output](libpmi-abort-corrupts-files.md).

**Fix.** It walks glibc's list of streams and calls `fflush` only on those with buffered output.

**Test.** The reproducer `libpmi_abort_waits_for_reader`, which also checks a buffered file.

**Cost.** libpmi uses glibc's `_IO_iter_*` functions, which are in its ABI but in no header. The call can still wait if a thread
switches a stream from writing to a blocking read between the check and the flush.
