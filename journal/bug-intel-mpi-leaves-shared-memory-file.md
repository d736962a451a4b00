# Open: Intel MPI can leave a shared memory file

A developer found it when `test_abort_ends_the_job_and_leaves_no_files[intel]` failed once on four loaded CPUs.

**Cause.** `strace` shows three files per node in `MPI_Init`. Only the first one's name is put; the others follow the last PMI barrier, so another node's
abort can end the rank between their creation and removal. Release 0.2.0 documents this exception.

**Tried by hand.** `I_MPI_SHM_FILE_PREFIX_4K` moves all three into a directory. It is not built in yet: the directory must then exist for every
Intel MPI program that inherits the variable, also one that never contacts the daemon.

**Test.** That test is an expected failure in a run that leaves only such files. Its other assertions stay strict.
