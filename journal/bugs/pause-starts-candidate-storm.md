# One pause started a storm of candidates

**Found by** the independent tester of recorded histories. When the 72 inner daemons of 400 on 4 CPUs paused for 2.5 s, all 400 lost their leases.

**Cause.** Every hidden node dialed about 13 others at once. The handshakes delayed the pongs beyond a round, so most nodes took themselves for the
lowest and started a candidate, which dialed up to 128 nodes per round.

**Fix.** A node whose own timer is over 25 ms late pings only one lower node per round and starts no candidate. That ends after two timely rounds,
or after two rounds per bit of the number of lower nodes, so low nodes go first. Such lateness is outside the bound's assumption, so the formula is unchanged.

Rejected on paper: an unconditional stagger adds to the bound when low nodes are lost with the root. Dropping refused pre-votes makes candidates probe more nodes directly.

| 400 nodes | Connections | Candidates | Lost nodes |
|---|---|---|---|
| Before, 4 CPUs, one run | 162,873 | 211 | 400 |
| After, 4 CPUs, one run | 2,717 | 0 | 0 |
| After, 2 CPUs, three runs | 2,515 to 3,298 | 0 to 2 | 0 |

**Test.** `ResidentMembershipTest.OverloadStartsFewCandidates` had 69 to 80 candidates among 200 nodes, and allows 8. Reproducer: `pause_starts_candidate_storm`.
With all membership fixes of this release, 208,000 simulated schedules (80 cases from seed 31,000,000) had no violation.

**Cost.** If the root and k low nodes are lost, and the next node's machine is overloaded, the takeover takes up to 2 (log2(k) + 1) rounds longer.
