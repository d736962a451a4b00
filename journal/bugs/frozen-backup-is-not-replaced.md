# A frozen backup left a table that fits no store with only its holders

Its developer found it while designing [the backup's life cycle](../backup-life-cycle.md). The backup froze for good, and a later loss of all holders of a value ended the job.

**Cause.** The repair for a silent backup was a collection, which needs the whole table to fit each store.

**Fix.** The node that monitors the backup reports a silence of 4 s to the launcher, every second. The launcher probes the process over a socket pair, so that a broken path to a healthy backup
kills nothing. After three unanswered reports it kills the process, and the usual replacement follows. A report that some value has no live holder, from any of the launcher's jobs, prevents that:
the frozen process may then have the only copy, and may resume.

**Rejected.** SIGCONT helps only a stopped process, and no hung one. A second backup beside the first needs a second address, which the root must announce and keep across failovers.
A launcher that decides alone does not know which values have holders.

**Test.** The reproducer `frozen_backup_is_not_replaced`, `test_frozen_backup_of_a_resident_tree_is_replaced` and `test_frozen_backup_with_the_only_copy_is_kept`.

**Cost.** A descriptor in each of the two processes. A backup that pauses for over 7 s beside such a table is replaced, which costs one more upload.
