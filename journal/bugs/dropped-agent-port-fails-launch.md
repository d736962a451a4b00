# The root never started hosts whose agents a compute node could not reach

A tester found it. With a firewall that dropped compute nodes' connections to the agents, every launch of over 8 hosts timed out.

**Cause.** Connections to agents had no timeout, so the slots never returned to the root.

**Fix.** On a compute node they have ssh's 5 s. See also [stalled-spawns.md](../stalled-spawns.md).

**Test.** The reproducer `dropped_agent_port_fails_launch`.

**Cost.** The root also starts a host whose agent pauses for over 5 s.
