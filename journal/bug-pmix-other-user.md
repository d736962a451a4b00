# Another user could join a job through its PMIx port

The independent tester of the guards found it. A second local user read a rank's data and aborted the job.

**Cause.** The port's only credential was the namespace, made of the job id and the root's incarnation. Both are
visible to every local user, and OpenPMIx trusts the user id that a client states.

**Fix.** The daemon asks the kernel (`NETLINK_SOCK_DIAG`) who owns the other end of each connection that its listener
accepts, and closes it unless that is its own user.

**Open.** The namespace still derives from public values. A random namespace, a change to `banyan-pmix` and a test of both
are part of the [unfinished fix of family C](unfinished-fixes.md).

**Test.** `tests/reproducers/guards/pmix_other_user.sh`.

**Cost.** One netlink query per connection. PMIx needs the kernel's `tcp_diag`, as `ss` does; without it the job fails
and says so.
