# The PMIx port and the status socket admitted unmapped users

**Found by** the independent tester of [an unreleased fix](changed-ids-fail-open-mpi.md). With banyan as user 65534 of a user namespace, another
user's `PMIx_Init` succeeded, given the job's variables. A developer found the same gap in the status socket, where it was older.

**Cause.** The kernel reports every unmapped user as 65534. That fix had also disabled OpenPMIx's check of the ids that a client states.

**Fix.** In such a namespace that check remains. Both ends of a status socket ask `kill` with signal 0 about the peer's process, which
compares the real users.

**Tests.** The reproducers `pmix_admits_unmapped_user` and `status_admits_unmapped_user`.

**Cost,** only in such a namespace. Open MPI fails behind `sg`, and `banyan status` must share the job's PID namespace. TCP names no peer process, so
a PMIx client that knows the job's random namespace and states false ids was still admitted, [until a later fix](pmix-trusts-stated-user.md).
