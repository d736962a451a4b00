# Another user could join a job through its PMIx port

The independent tester of the guards found it. A second local user read a rank's data and aborted the job.

**Cause.** The port's only credential was the namespace, made of the job id and the root's incarnation. Both are
visible to every local user, and OpenPMIx trusts the user id that a client states.

**Fix.** Daemon and server ask the kernel (`NETLINK_SOCK_DIAG`) who owns the other end of each connection, and close
it unless that is their own user.
The namespace is still made of those public values, but no longer admits anybody by itself.

**Tests.** The reproducer `pmix_other_user` and `test_pmix_port_refuses_another_user_who_knows_the_namespace`.

**Cost.** One netlink query per connection. PMIx needs the kernel's `tcp_diag`, as `ss` does; without it the job fails
and says so.
