# Open MPI failed or hung behind sg or a user namespace

A developer reproduced a tester's lead. Behind `sg`, Open MPI 4 failed in `MPI_Init`, and Open MPI 5 started singletons.

**Cause.** OpenPMIx compares the user and group id that a client states with those that the server has registered. Both wrappers change them.

**Fix.** `banyan-pmix` replaces the stated ids with its own as the library reads the handshake. They were no credential:
[the kernel names the connection's user](pmix-other-user.md) before that, and another user is still refused.
The ids stay if [that answer is ambiguous](sockets-admit-unmapped-user.md).

**Test.** The reproducer `changed_ids_fail_open_mpi`. **Cost:** none.
