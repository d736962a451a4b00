# An outage of 2.95 s kills a node when ARP must be repeated

The independent tester of request histories found it, in a resident tree.

**Cause.** The kernel repeats ARP once per second, so the outage lasts up to 4 s. The resident timeout of 20 rounds has none to spare.

**Fix.** The resident timeout is 22 rounds: one until the outage, 15 for it, five for ARP and one for the answer. With an outage and a loss of the root
the bound is 9.9 s instead of 9.5 s. The 4.6 s of a cold launch would make it 10.1 s.

**Limit.** It does not cover ARP, an outage and a failed ancestor together.

**Test.** `arp_outage_kills_node`.
