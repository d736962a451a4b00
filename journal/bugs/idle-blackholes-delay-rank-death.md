# Each blackholed control link delayed a rank's death by 3.5 s

The independent tester of request histories found it: three on its route exceeded the 10 s.

**Cause.** Only after a node's death did control sessions look for a relay before the transport failed their link.

**Fix.** A control session whose link still retransmits after 0.4 s probes two relays, and once more if nothing is acknowledged. A paused peer stalls no link, so it causes no probe. Probing every 0.4 s opened 63 links to a lost machine where `LostMachineCausesFewConnectionsAndNoneAfterItsVerdict` allows 20, and two attempts with new relays 27; both attempts now use the relays of the later search.

**Test.** The reproducer.

**Cost.** One timer per burst of control frames.
