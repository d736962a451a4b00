# A backup that had been silent once was never read again

A tester found it. After a pause of 10 s the backup had all values, but no node asked it.

**Cause.** Only a request reset the silence, and the silence forbade requests.

**Fix.** `BackupLink` has no final state: it probes a late, silent or refusing backup until that answers.

**Test.** The reproducer `recovered_backup_is_not_read`, and `BackupIsUsedAgainAfterAPauseOfAnyLength`.

**Cost.** A node dials an unreachable backup every 2 to 4 s until the job ends.
