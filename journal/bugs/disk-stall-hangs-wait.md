# A successful `wait` hung while the log's block device stalled

**Found by** the independent tester of the event log's sync, which caused it.

**Symptom.** `wait` still ran 8 s after the job had succeeded, and SIGKILL did not end it.

**Cause.** The command detached its sync thread after 0.5 s, but a process cannot exit while a thread is in `fsync`.

**Fix.** `start` and `wait` sync in a child process, `banyan-sync`, which closes all inherited descriptors. They wait at most 0.5 s for it.

**Cost.** One fork for each command, not measured. After 0.5 s the command returns before the events are durable,
and its child remains until the device answers.

**Test.** `tests/reproducers/event_log/disk_stall_hangs_wait.sh`. `power_loss_empties_event_log.sh` now waits for such a child.
