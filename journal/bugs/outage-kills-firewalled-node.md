# An outage kills a node behind a rejecting firewall

The independent tester of the network fixes found it. The node survived its firewall, but was declared dead after a total outage of 1.5 s, in 4 of 4 runs.

**Cause.** The outage ended the refusals, and the root erased the crash check with its answering peers.

**Fix.** `CrashChecker` keeps those witnesses and asks them after each refusal, so a real crash still takes under 1 s. A connection that the node's kernel accepts
counts too, which saves a node that is paused when its firewall appears.

**Test.** `outage_kills_firewalled_node` and `NodeThatAdmitsOnePeerMayBePausedWhenItsFirewallAppears`.
