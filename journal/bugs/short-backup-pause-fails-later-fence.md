# One lost race disabled the backup for good

A tester found it. After a pause of 0.5 s, a later table that needed streaming failed its fence.

**Cause.** Nothing enabled the uploads again.

**Fix.** The lost race's uploads continue. The job counts as behind until they end, and meanwhile the root collects only the tables that fit.

**Test.** The reproducer `short_backup_pause_fails_later_fence`, and `FencesStreamAgainOnceASlowBackupHasCaughtUp`.

**Cost.** A slow backup can delay several fences by the race's timeout, instead of only the first.
