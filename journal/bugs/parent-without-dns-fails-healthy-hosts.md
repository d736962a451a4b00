# A host without name servers failed the members of the hosts that it had to start

A tester found it. That host's ssh commands hung for 28 s in the lookup, and the ensemble gave their hosts up after 15 s.

**Cause.** ssh's `ConnectTimeout` was the only limit on a compute node's spawn, and does not cover the lookup.

**Fix.** A daemon that has started no other host, and whose spawns have hung for 5 s and are overdue, cancels them and returns all its
slots to the root ([stalled-spawns.md](../stalled-spawns.md)).

**Test.** The reproducer `parent_without_dns_fails_healthy_hosts`, and `Launch.RootStartsTheHostsOfParentsWhoseSpawnsHang`.

**Cost.** If all children of a daemon need over 5 s while other hosts are fast, they start 5 s later.
