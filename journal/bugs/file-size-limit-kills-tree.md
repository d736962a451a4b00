# A log that reached `ulimit -f` killed the daemons

**Found by** the independent tester of output. One detached job's `--output` file killed all four daemons, and with them the tree and its other jobs.

**Cause.** Daemons write that file, and a write beyond `RLIMIT_FSIZE` raises SIGXFSZ, which nothing ignored.

**Fix.** `main` ignores SIGXFSZ for every role, so the write fails with `EFBIG` and the job gets 125 as for a full disk. That covers the root's event log,
broadcast copies, reports and tree files too. Ranks still start with the default disposition.

**Test.** Reproducer: `file_size_limit_kills_tree`. **Cost:** none.
