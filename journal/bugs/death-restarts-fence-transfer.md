# A death restarted a fence's transfer, and the traffic killed healthy nodes

The [release's check at 2,000 nodes](../release-0.3.0-checks.md) found it: 100 hosts with 20 nodes and 24 Mbit/s each, and five hosts lost during the wireup
fence. A cold job ended with "the root daemon was silent for 8 s", and a resident one passed no fence in 30 s. It did not show at 200 nodes.

**Cause.** The deaths were declared on time. But each transfer reacted to the new view by offering everything again on a new graph, and that was wrong twice:

1. It did so for an undecided fence, which the same death fails. This table had been pushed along a tree of 2,000 links, so the graph's links were new.
   Frames that are queued on a link outlive their fence.
2. It dropped the rule that a value enters a machine through one gateway, so each of a host's nodes could pull its own copy over the host's link.

The CPUs and links were saturated, heartbeats were late, and the late frames looked like stalled links, whose relays cost more handshakes. Healthy nodes' leases
expired, and the root, by then the parent of every node, no longer wrote to the launcher. Temporary counters, in the 1.1 to 1.4 s around the declaration:

| | Before | With the first fix |
|---|---|---|
| Bulk links opened | 25,917 | 36 |
| Offers and requests | 371 MB | Under 1,500 frames |
| Values queued | 2,814 MB | 8 MB |
| Attempts to bypass a stalled link | 13,347 | 0 |

Release 0.2.0 has both mistakes. It failed in the same way with `--fence-data collect`. With its default, which streams, the fault came just after the
fence, and most nodes died.

**Fix.** Only a stream whose fence has succeeded repairs its transfer. The repair keeps the gateways: a holder offers to its neighbours on the machine, and the
gateway to the adjacent machines, the owner's included. Membership, its timers and the wire protocol are unchanged.

One run each at 2,000 nodes, while other work took about half of the 32 cores. The load average is that of the minute before the run, and includes earlier runs.

| Case | Fixes | Load | Slowest death or fence error |
|---|---|---|---|
| Cold, twice | None | 107, 132 | Failed |
| Cold | First | 138 | 5.0 s |
| Resident | First | 252 | 4.2 s |
| Cold | Both | 826 | 4.5 s |
| `--fence-data stream`, fault within the fence | Both | 63 | 5.4 s |
| `--fence-data stream`, fault just after it | Both | 212 | 6.0 s |

**Test.** `FenceTest.DeathThatFailsAFenceDoesNotRestartItsTransfer` (a node sent up to 320 KB, now 7 KB), `StreamTest.TableEntersEachMachineAboutOnceAfterADeath`
(53 MB between machines, now 5 MB), and `test_rack_is_lost_within_the_wireup_fence`. `TableCompletesOnANodeWhoseGraphNeighboursHaveAllDied` and
`ReachesEveryNodeFromAnyHolderAlsoIfTheOwnerIsDead` check that the repair still completes a table.

**Cost.** After a death, as before one, a paused gateway can delay the background completion of a streamed table on its machine.

**Leads.** Neither failed a run after the fix.

- The search for relays takes overload for a stalled link. The check that follows a death opened 9,500 control links within 1.1 s in one passing run.
- The egress limit is per daemon, so the 20 daemons of one host can together queue enough to delay its heartbeats.
