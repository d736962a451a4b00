# An execute-only MPICH 5 program ran on after MPI_Abort

**Found by** the independent tester of the clients, as a user other than root.

**Cause.** The daemon stopped the sender of the abort only if `/proc/PID/environ` named the job, and the kernel hides that file for such a program.

**Fix.** It also stops a sender that is its own descendant.

**Test.** The reproducer `unreadable_program_outlives_abort`. **Cost:** none. The stop is still asynchronous, so any MPICH 5 program can run the
statements that directly follow `MPI_Abort`.

That remainder is `mpich5_continues_after_abort`, an expected failure. MPICH 5 writes the request and reads no response, so the daemon has nothing to withhold.
