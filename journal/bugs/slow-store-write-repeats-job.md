# A stalled file system and a power loss ran a job twice

- **Found** by a tester. The job started 2 s into the stall.
- **Cause.** A start waited at most 2 s for its sync.
- **Fix.** It waits without limit, and the launch timeout does not run meanwhile.
- **Test.** The reproducer `queue_store/slow_store_write_repeats_job`.
- **Cost.** A hung or full file system stops the queue.
