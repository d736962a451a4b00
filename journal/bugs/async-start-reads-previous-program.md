# A rank's second Open MPI program read the first one's contact data

The independent tester of the MPI connectors found it. With asynchronous start-up and a late rank, peers connected to a
closed port and hung.

**Cause.** A rank's keys outlive its program, and without a fence nothing told the old value from the new one.

**Fix.** A rank's data has the index of the Open MPI program that committed it. Until its first fence, an Open MPI
program ignores data with a lower index than its own, and waits for the owner's commit. Discarding the data at
`PMIx_Finalize` would not do: a peer can start its second program before the owner has finalized its first.

The new test then hung in a first program too. Open MPI gets a local peer's shared memory key with `PMIX_IMMEDIATE`, so
a rank chose TCP for a late peer that chose shared memory. Before a fence, such a get now waits for the peer's commit.

**Test.** The reproducer `async_start_reads_previous_program` and `test_asynchronous_programs_in_turn_wait_for_a_late_rank`.

**Cost.** With asynchronous start-up, ranks that communicate must have initialized Open MPI equally often. The default
start-up, a fence, always required that.

conda-forge's Open MPI 4.1.6 crashed in 4 of 60 asynchronous starts with a late rank. The stack shows its own fault:
`mca_btl_smcuda_add_procs` runs the progress loop, and a TCP message calls a handler that is still null. The test excludes
that transport.
`test_asynchronous_start_waits_for_a_late_local_rank` jumped to address 0 in that library once in CI, and now excludes it too.
A preloaded delay of 0.3 s in one rank's progress loop confirmed the cause: 4 of 4 runs called address 0 from `mca_btl_vader_poll_handle_frag` below
`mca_btl_smcuda_add_procs`. With the same delay, 10 jobs each passed without smcuda, with Debian's Open MPI, which lacks it, and with Open MPI 5.
Both tests exclude it only for that library.
