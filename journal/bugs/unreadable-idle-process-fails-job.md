# An idle execute-only background process fails its job

**Found by** the independent tester of the clients: without root, the job waits for `--filter-timeout` and ends with 125.

**Cause.** Since bugs/unreadable-filter-killed.md, a process in a rank's group whose files are unreadable counts as a filter.

**Open.** The kernel hides its descriptors. Its ignored signals are readable, and show that a shell started it with `&`, but that also holds for
`gzip <fifo &`. A rule on them would trade this reported failure for lost output, so none was written.

**Test.** The reproducer `unreadable_idle_process_fails_job`.
