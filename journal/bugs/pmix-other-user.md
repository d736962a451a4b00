# Another user could join a job through its PMIx port

The independent tester of the guards found it. A second local user read a rank's data and aborted the job.

**Cause.** The port's only credential was the namespace, made of the job id and the root's incarnation. Both are
visible to every local user, and OpenPMIx trusts the user id that a client states.

**Fix.** Daemon and server ask the kernel (`NETLINK_SOCK_DIAG`) who owns the other end of each connection, and close
it unless that is their own user.
The namespace has 128 random bits from the launcher, because MPICH also derives the names of its shared
memory files from it. Another user who states it is thus a rank that changed its user. It is refused too, and the job
ends with a message, because a refused rank would run as a job of size 1.

**Tests.** The reproducer `pmix_other_user` and `test_pmix_port.py`. Its test of another user who knows the namespace
expected the job to continue; it now expects the refusal and the message, and a second test the refusal of a guess.

**Cost.** One netlink query per connection. PMIx needs the kernel's `tcp_diag`, as `ss` does; without it the job fails
and says so.
