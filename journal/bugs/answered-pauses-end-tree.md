# Daemons that answered between pauses lost their leases

**Found by** the independent tester of recorded histories, with pauses of 2.8 s that were 12 ms apart.

**Cause.** A lease takes two further heartbeats, and the root waited 25 ms before each, also when no answer was missing.

**Fix.** It sends each as soon as all responsive nodes have answered the previous one. The conditions for a lease are unchanged.

**Test.** `ResidentMembershipTest.FewRoundTripsBetweenPausesRenewTheLeases`, with gaps of 6 ms. Reproducer: `answered_pauses_end_tree`. **Cost:** none measured.

**Still open.** One answer alone renews no lease, and cannot: a node that has not seen its answer committed cannot tell that run from one in which a successor
declared it dead, where its ranks must end. So a gap needs about three round trips, or 50 ms while another node has just gone silent.
