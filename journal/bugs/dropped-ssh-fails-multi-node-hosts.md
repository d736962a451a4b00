# Dropped ssh connections cost 5 s per node of a host

A tester found it. With `--nodes-per-host 8` and a firewall that dropped ssh between compute hosts, the launch timed out.

**Cause.** A parent returned only the failed slot to the root, and then tried the host's next one.

**Fix.** A spawn that fails after the connect timeout returns all slots of its host ([stalled-spawns.md](../stalled-spawns.md)).

**Test.** The reproducer `dropped_ssh_fails_multi_node_hosts`, and `Launch.ConnectTimeoutReturnsAllSlotsOfItsHost`.

**Cost.** The root logs in once per node of such a host, as it did before.
