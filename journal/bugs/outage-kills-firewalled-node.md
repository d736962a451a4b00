# An outage kills a node behind a rejecting firewall

The independent tester of the network fixes found it. The node survived its firewall, but was declared dead after a total outage of 1.5 s, in 4 of 4 runs.

**Probable cause.** `Prober::start_round` erases the crash check with its answering peers, and few nodes count as reached just after the outage.

**Open.** There was no time for an attempt.

**Test.** `outage_kills_firewalled_node`, an expected failure.
