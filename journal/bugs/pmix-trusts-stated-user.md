# The PMIx port admits another user that states the id 65534

The known issues listed it without a test, and a developer reproduced it. Two users each mapped themselves to 65534 in a user namespace.
Given the job's variables, the second one's `PMIx_Init` succeeded. With the id 1000 it failed.

**Cause.** The kernel reports every unmapped user as 65534, and [TCP names no peer process](sockets-admit-unmapped-user.md).

**Fix.** In such a namespace, the client's socket must appear in a readable `/proc/PID/fd`. The kernel's check of that access compares the real users.

**Cost,** only there. Each connection searches `/proc`, and a client that is not dumpable fails the job with status 125.

**Test.** `pmix_trusts_stated_user`.
