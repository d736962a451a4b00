# The PMIx client connected to another user's socket

A tester found it with a rank's saved environment under `mpirun`.

**Cause.** The client did not check who listens on the abstract name.

**Fix.** It checks `SO_PEERCRED` before it sends anything.

**Test.** The reproducer `pmix_client_trusts_other_users_socket`.

**Cost.** Two system calls in `PMIx_Init`.
