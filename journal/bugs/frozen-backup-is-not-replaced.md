# A frozen backup leaves a table that fits no store with only its holders

Open. Its developer found it while designing [the backup's life cycle](../backup-life-cycle.md). The backup freezes for good, and a later loss of all holders of a value ends the job.

**Cause.** The repair for a silent backup is a collection, which needs the whole table to fit each store.

**Not tried.** Killing the silent backup would lose the values whose holders have died meanwhile. A second backup beside it needs a second address, which the root must announce and keep across failovers.

**Test.** The reproducer `frozen_backup_is_not_replaced`, an expected failure.
