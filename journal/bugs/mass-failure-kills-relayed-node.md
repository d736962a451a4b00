# A node with one path died while over 128 others were silent

- **Found** by a review of the search for relays. Of 320 nodes, 150 froze, and a host that had just lost all paths but one was declared dead with them.
- **Cause.** Only the root's own targets got a relay search, and above 128 silent nodes it delegates nearly all.
- **Fix.** Delegates report the targets whose kernels have not answered their previous probe. If those are at most 128, the root probes them too, and the existing search applies.
  The kernels of frozen and paused daemons answer, so these no longer count.
- **Not fixed.** Beside over 128 powered-off nodes, a node with one path looks like each of them, and finding it takes a dial from every node to each. A large overload still suspends the search.
- **Tests.** The reproducer `network/mass_failure_kills_relayed_node`, and `simulation_single_relay_in_mass_pause`, whose case passes with seeds 1 to 24.
- **Cost.** A field in `MembershipProbeReport`, and up to 128 more heartbeats per round from the root during a search.
