# A lost PMI table made libbanyan values unreadable

A tester found it. A get of a value that the backup held ended the job.

**Cause.** A get fetched its owner's records from every stream, also from a PMI table without a backup.

**Fix.** A stream lacks a backup only if no voter had initialized libbanyan, so it has no libbanyan record, and libbanyan's gets no longer wait for it.

**Test.** The reproducer `mpi_table_without_backup_ends_job`.

**Cost.** Such a get asks the daemon until the owner's PMI records have been prefetched.
