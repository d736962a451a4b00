# Intel MPI left a shared memory file

A developer found it when `test_abort_ends_the_job_and_leaves_no_files[intel]` failed once on four loaded CPUs.

**Cause.** `strace` shows three files per node in `MPI_Init`. Only the first one's name is put; the others follow the last PMI barrier, so another node's
abort can end the rank between their creation and removal. Release 0.2.0 documents this exception.

**Fix.** `I_MPI_SHM_FILE_PREFIX_4K` moves them into the job's session directory, which the first PMI-1 client now creates too. `strace` shows that Intel MPI
uses `/dev/shm` if that directory is missing, so a program that inherits the variable and never contacts the daemon still runs.

**Tests.** `test_rank_that_is_killed_in_mpi_init_leaves_no_files` kills a rank at the second `unlink`. The first test is strict again.

**Cost.** A PMI-1 job creates one directory per node.
