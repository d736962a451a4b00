# Two files per rank exceeded the documented open files

**Found by** the independent tester of the output fixes; a regression from bugs/dev-stderr-truncates-rank-file.md.

**Cause.** Two pipes and two files made 10 descriptors per rank instead of 8.

**Fix.** With different destinations for stdout and stderr and a hard limit below about 65,000, the daemon opens a rank's file for each batch of
writes.

**Test.** The reproducer `rank_files_exceed_open_files`. **Cost:** under such a limit, an open and a close per batch and file.
