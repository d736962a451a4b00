# An unread launcher held up other jobs

- **Found** by the independent tester of output and exit statuses. A job waited for the slot of a bound job whose rank had exited.
- **Cause.** A job stays on its nodes until its output is consumed. It kept its CPUs, and counted its ranks against the open files.
- **Fix.** A drained job releases its CPUs and its ranks' descriptors.
- **Test.** The reproducer `output/unread_launcher_blocks_queue`.
- **Cost.** None.
