# The backup's death left no complete copy

A reviewer found it. The backup was killed, and 30 s later a quarter of the nodes. The job ended with 125.

**Cause.** Nothing repaired a stream after its success.

**Fix.** The launcher replaces the backup, and each contribution's primary uploads it again ([design](../backup-life-cycle.md)). The opposite order, holders first and the backup later, is repaired too.

**Test.** The reproducer `lost_backup_is_not_replaced`, and `stream_repair_test` and `test_each_replaced_backup_serves_every_value`.

**Cost.** A gateway keeps its list of slices until the job ends. One node probes the backup every 2 s.
