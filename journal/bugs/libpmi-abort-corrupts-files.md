# PMI_Abort corrupted a file or lost its buffer

**Found by** the independent tester of [an unreleased fix](libpmi-abort-waits-for-reader.md), with Intel MPI. A file that another thread wrote had
records out of sequence in 17 of 20 runs. A log stayed empty if a pipe's reader was 3 s behind.

**Cause.** `fcloseall` of glibc 2.36 flushes without the streams' locks, and one timeout of 2 s covered all streams.

**Fix.** Each stream with buffered output gets `fflush`, which takes its lock. There is no timeout.

**Tests.** The reproducers `abort_corrupts_written_file` and `abort_drops_slow_stream`.

**Cost.** Like `exit`, `PMI_Abort` waited for the reader of a full pipe, [until a later fix](blocked-stream-hangs-intel-abort.md).
