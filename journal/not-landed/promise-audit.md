> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/promise-audit.md`; its commits and figures are not those of the product.


## Sixth audit

After joins and the shallow control tree, which followed commit 15abd60.

**Planted bugs.** At 36b4298 all 45 were caught, and with the core of 63ee121 all 52. Three more had been removed from the list because the simulator misses them. They are back, each with the
unit test that catches it, and so are two new ones in the resends after a promotion. The simulator still misses the three. The missing records of a joined
node show first as a missing job, so no planted bug reaches the check of the counter records.

**A node with two addresses.** On VMs, a node whose first address was blackholed had passed fences, and was declared dead 4.4 s after the last one.
These are single runs of the promise checker on 20 network namespaces, each cold and resident:

| Fault | Result |
|---|---|
| The first address of a leaf, an interior node, the root, four machines or every machine is blackholed; also one way, by a route, or together with a 3 s blackout | No death in 20 runs. In the 10 timed ones without a blackout, fences stalled for 2.0 to 3.0 s. |
| The root has one address, and a node loses its first | No death in 4 runs |
| The root loses its only address | A resident tree replaces it; a cold job ends, as documented. |
| The node drops every packet from its peers' first addresses, and they dial its second address from those | **Declared dead**, 4.4 and 4.0 s after its last fence. No other check fails. |

The last row has the VMs' symptom; their routes were not examined. The node can connect to its peers, which repairs mesh links, but nobody can connect to it, and
only the sender of a heartbeat dials. That is a partition in one direction. The fault model said only that a third process must reach both ends, and now says what that means.

**Two timeouts at a launch, both at a load average above 200.** In `test_fault_at_the_start_ends_the_ranks` the launcher was never seen stopped, so the fault may not have
been injected. In a rehearsal, a root was silent for 8 s. **Neither was reproduced.** Launches of 4 nodes on two cores:

| Competing load | Launches | Time |
|---|---|---|
| Four busy loops | 471 of the test's | at most 0.39 s until the fault |
| One busy loop per core, with the weight of 55 sessions | 22 of the test's | up to 18.7 s; the test allows 30 s |
| The same | 18 of `true`, with monitor threads at nice -20 | 5.2 to 11.1 s |
| The same | 27 without that privilege, as in the rehearsal | 2.3 to 6.6 s |

None failed. Starvation thus gives delays of the right size, but is not proven to be the cause. The test could not tell a slow launch from a failed one, and now prints the launcher's message.

| Changed test | Verdict |
|---|---|
| The fault kind `join` waives the check for resent messages | **Accepted.** A promotion resends by design. The count is per run, so a join would hide a resend after a pause; its one user has no other fault. Order and duplicates are still checked, and a unit test now limits the resends to unacknowledged relayed messages. |
| The same kind, which has no end time, counted as concurrent with every later fault | **Weaker; fixed.** It would have waived the 1 s and 7 s. No existing test had such a fault. |
| `resident-bound` gives two root losses and an outage 9.5 s again; it, `bound` and `failing-heads` charge CPU time per handshake | **Stricter.** |
| The log of a dead tree must have `quorum_lost` again; a new test times the view behind a blackholed link | **Stricter.** |
| `test_shortages.py` skips sanitizers per test | **Stricter.** Three tests still skip ASan, and two both sanitizers. |
| The death checker skips failures without ranks | **As strict.** Every set contains the empty one. |
| Checkers and canaries name nodes by ids | **As strict.** Without a join, ids are indexes. |
| The timeout for a hanging job is a parameter | **As strict.** It exceeds 120 s only in `join-churn`. |
| With joins, a partition that may cost the old or the new quorum has no deadline, a join ends the checks for pauses only, and a job whose nodes die or never join is dropped | **As strict for the old cases; the new ones are weaker than those.** Agreement of views and the 4 s after a declaration are still checked. |
| `admission-join` has no bad node, and fails no joined node | **New, and narrower** than `admission`, which is unchanged. |
| `resident-failing-candidates` fails a host only in the first 9 ms of an election | **New.** A later failure counts as another loss of the root. |
| The planted bugs for late probes and for the shallow tree use other cases | **Accepted.** Two entries accepted any violation, and now name theirs. |
| `test_default_fence.py` puts 84 KiB instead of 66; the unit tests of `auto` use 160 nodes | **As strict.** They still assert that the table is incomplete or streamed. |
| `random_schedules.py` gives `auto` 24 MiB instead of 10 | **Slightly weaker.** By the formula, that streams only while all 66 nodes live, and nothing asserts that it streams. |
| The load's sparse reads and zero duration, shifted record times, thread-safe job indexes, `MembershipVersion` in the mesh tests, new signatures | **As strict.** |
| The MPI test of two jobs joins its third node; refused options that are now supported are replaced; the PMI-1 client no longer expects the topology key to be missing; one PMIx test selects the `hash` store | No fault tests. They follow the product. |

**The overload detector (63ee121)** changes no existing case or check. Its two `overload` cases allow 10 s instead of 9.5 s, and the resident one has no limit on links.
It narrows the promise above 256 nodes. These are the slowest detections in `failing-relays` on 512 nodes with added pauses, in 4 to 6 seeds each:

| Pauses | Detector | Cold | Resident |
|---|---|---|---|
| 8 nodes for 0.8 s, before the first failure | none | 8.3 s | 8.5 s |
| | its first version | 14.6 s | 15.0 s |
| | 63ee121 | 8.4 s | 8.5 s |
| 25 nodes for 3 s, until the declaration | 63ee121 | 8.8 s | 9.1 s |
| 5 single nodes for 0.7 s, one after another | 63ee121 | **14.4 s** | **14.3 s** |

The last row is **not fixed; documented**. Separate pauses count as an overload, so each of the case's failing relays costs 1.2 s.
