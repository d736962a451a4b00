# PMI_Abort hung while another thread read a stream

**Found by** the independent tester of the clients: Intel MPI's `MPI_Abort` ended nothing while a thread was blocked in `fgets`.

**Cause.** `PMI_Abort` called `fflush(NULL)`, which locks input streams too.

**Fix.** It flushes stdout, and the other streams with `fcloseall`. That call may also wait for locks in later releases of glibc, so it runs
on another thread, for at most 2 s.

**Test.** The reproducer `libpmi_abort_waits_for_reader`, which also checks a buffered file.

**Cost.** A stream other than stdout loses its buffer if the flush takes more than 2 s.
