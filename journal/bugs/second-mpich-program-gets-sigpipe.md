# A PMI-1 program fails after one of MPICH 4.0 (open)

**Found by** the independent tester of the clients. In `./a && ./b`, the second program dies of SIGPIPE in `MPI_Init`, as under Hydra.

**Cause.** `PMI_Finalize` in `simple_pmi.c` of MPICH 4.0.2 calls `shutdown` on `PMI_FD`, which the script and all its programs share.

**No fix was built.** The daemon can neither undo that nor replace the script's descriptor. `PMI_PORT`, with a connection per program, remains to try.

**Test.** The reproducer `second_mpich_program_gets_sigpipe`, an expected failure.
