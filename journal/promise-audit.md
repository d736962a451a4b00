# Promise audit

An audit by someone who wrote none of the product: each promise of the README and the docs, and what
checks it. Option spellings and formats are left to their own tests.

`P2.get` and the like are checks of recorded histories in `tests/promises`. Other names are test files
without `test_` or `_test`. In the last column, **pass** means that the audit ran it, **once** that it ran a
check that is not in the suite, and **listed** that it found a test by name and did not run it.

| Promise | Stated in | Check | Result |
|---|---|---|---|
| Every rank starts once, with one job map | fault-model | `P1.once`, `P1.job_map` | pass |
| A dead host fails the launch: 125, named, no rank, no stray in 30 s | fault-model, launch | new: `check_failed_launch.py` | pass |
| Doubled spawns; crashes and silence before the commit | launch | `launch_failures`, `launch` | listed |
| A fence is a barrier, and earlier puts are readable | fault-model, api | `P2.barrier`, `P2.get` | pass |
| A death fails a fence everywhere, with the same lost ranks | fault-model, api | `P2.agreement`, `P2.lost_ranks`, `P2.dead_participant` | pass |
| It does so in 10 s; a dead node never hangs a job | fault-model, README | `P2.deadline`, `completion` | cold: pass; resident: **finding 1** |
| The puts of a failed wireup fence go with the next | api | new: `launch_scenarios`, collect and stream | pass |
| Messages are ordered, without gap or duplicate | fault-model, messaging | `P3.order`, `P3.content`, `P3.unsent` | pass |
| Delivered means acknowledged; failures are reported, and only after a death | messaging, api | `P3.loss`, `P3.acknowledgement`, `P3.flush`, `P3.outcome_order`, `P3.spurious_failure` | pass |
| Sends block only past the stated amounts; memory is bounded | messaging | `flow_control`, `message_flow_control` | listed |
| Deaths are known in 10 s; alone, a crash in 1 s and silence in 7 s | fault-model | `P4.deadline`, `P4.target`, `P4.undetected` | pass; **findings 1, 2** |
| Dead sets agree and only grow | fault-model, api | `P4.agreement`, `P4.monotonic`, `P4.final_set` | pass |
| A dead node is fenced out and ends; all end after the loss of a cold root | fault-model | `P4.fenced_message`, `P4.fenced_success`, `P4.termination` | pass |
| A 3 s pause causes no death or resend | fault-model | `P5.death`, `P5.resend` | pass |
| Resets, blackholes and a 3 s blackout kill nobody | fault-model | `only_failed_lost` | pass |
| Packet loss, rejected links and slow ranks kill nobody | fault-model | `scenarios`, `failure_detection` | listed |
| Streamed values outlive deaths; collectives and shrink agree | fault-model, api | `stream_scenarios`; 12 mixed schedules | pass; 11 of 12, **finding 1** |
| A stream never leaves a key unreadable | fault-model | `stream`; 38 of 40 nodes cut off | listed; once |
| Allreduce is exact; statuses, limits, threads, the event descriptor | api | `collective`, `api` | listed |
| The root is replaced; the majority carries on; first causes survive | fault-model | `failover_scenarios`; new: with stream and collectives | pass |
| Root loss ends attached and queued jobs, and keeps time limits | ensembles, fault-model | new: `feature_scenarios` | pass |
| The loss of a majority ends the tree in 10 s | fault-model | new: `feature_scenarios` | pass |
| `kill` continues with a new root; a queued job that no longer fits is refused | ensembles | by hand | once |
| Queue order, isolation of jobs, no leaks, status, the tree file | ensembles | `resident_tree`, `status`, `tree_file` | listed |
| 4,096 queued jobs; 1,024 remembered results | ensembles | no system test found | **unchecked** |
| Spares replace hosts; a lost node costs one member | launch, command-line | `ensemble`; all history checks per member, with a spare frozen | listed; once |
| An MPI job ends in 15 s after a lost node, and leaves no files | mpi | `mpi`, `mpi_protocols` | listed |
| `MPI_Init` survives a pause, a failover and another member's lost node | fault-model, command-line | Open MPI and MPICH | once |
| Survivors' stdin and output are complete and ordered | command-line | new: `feature_scenarios`; with connection resets, and with rank 0's node lost | pass; once |
| Slow readers, signals, exit statuses, cleanup | command-line | `output`, `signals`, `exit_status`, `process_cleanup` | listed |
| The report has the status and the dead ranks | command-line | the history check `report` | pass |
| ssh, agent and Slurm behave as described | launch, operations | `ssh`, `agent`, `slurm` | listed |
| Only key holders connect; key files are private | security | `tls`, `network`, `unauthenticated_clients`, `tree_file` | listed |
| The key is in no process's arguments or environment | security | by hand | once |
| 16,384 nodes | README | `launch`, `fence`; simulated only | listed |

## Findings

1. **A resident tree can miss the fence's 10 s. Not fixed.** On 40 nodes at radix 2, node 20 freezes. At
   its verdict the root fails and node 21 crashes; then node 3 freezes. No history had a wrong result.

   | Root | Node 3 freezes after | The fence fails after |
   |---|---|---|
   | crashes | 0 s | 10.28 s; under 10 s with another seed |
   | freezes | 0.6 s | 11.83 s |
   | freezes | 1.0 s | 10.07 s |
   | freezes | 1.25 s | 5.97 s |
   | freezes | 3.4 s | 7.5 s, three times |

   The fault model had this exception only for the notice of a death, and only for a silent root. It now
   covers fences and crashes. The history checker still rejects these runs.
2. The fault model itself derives 10.2 s for a failure that an ancestor hides before a pause of the root.
   The audit did not try to reproduce it.

## Review of changed fault tests

| Change | Verdict |
|---|---|
| The simulator allows 2.5 s more if nodes go silent around a root loss | **Weaker than the promise.** The test was right and the system missed the deadline, as finding 1 confirms. The condition is narrow and moves only deadlines, but it applies once per root loss. "No violation" in [root-failover.md](root-failover.md) holds for the relaxed deadline only. |
| The simulator allows 5 s for a root loss after another outage | **Weaker than the promise**, though documented and bounded. Some such term is unavoidable while only a root declares deaths. |
| The leak test takes the minimum of 10 descriptor counts | **Accepted; stricter.** A leaked descriptor is in every sample, both ends are sampled alike, and the tolerance fell from 1 to 0. |
| `ResetLinksFailTheLaunchOnce` accepts a report of either link | **Accepted.** All the daemon's links are reset, so either report is true. It still demands exactly one failure, that daemon's host, and no live process. The earlier form was never committed, so it could not be compared. |

## Afterwards

Added by the author of the fixes, not by the auditor: findings 1 and 2 are fixed, and both allowances of
the simulator are removed ([root-failover.md](root-failover.md), [failure-detection.md](failure-detection.md)).

## Second audit

After the redesigns of failover, streams, routes, barriers and the launch that followed commit 5ef6425.
The list above still applies. These checks aim at the changes:

| Promise | Check | Result |
|---|---|---|
| All history checks, with the root lost around a verdict, twice, or with a minority; collect and stream | `random_schedules`, 8 seeds | pass |
| They hold while relays and holders pause, freeze and crash | the same | pass |
| Pauses of the root or of most nodes, and blackouts, fail no attached or detached job | the same; a pause at 6 times around a verdict | pass; **finding 6** |
| Ranks end in time after a fault at their start, on a forked node too | `early_faults` | **finding 3** |
| A pause at their start kills nobody | `early_faults` | pass |
| A crash is known in 1 s | `failure_detection`, one case 40 times | **finding 4** |
| An aborted launch starts no rank twice, and leaves no process, descriptor or file | `early_faults`, 30 launches | pass |
| The same for rank starts, if the root or a node is lost during a detached launch | 24 launches | once |
| The root is replaced right after `banyan start` | 4 trees | once |
| Repeated barriers wait for all ranks, and fail in the same round everywhere | 8 runs with a fault | once |
| The simulator catches planted bugs | `tools/mutate_core.py` | 18 of 20; all 20 after the changes below |

No history had a wrong result. In the first 72 random schedules the slowest fence failed after 7.9 s.

3. **Ranks started under the first lease of 20 s. Fixed.** Heartbeats begin 20 ms after the commit, and
   ranks sooner. After a crash or freeze of the root, or a freeze of the daemon, in that interval, the
   ranks missed their deadline in 9 of 9 cases. The lease is now cut to 8 s when ranks start, and a
   child of the root without a heartbeat then probes the root.
4. **Crashes before the first heartbeat were known after 1.4 s. Fixed.** Seven of eight daemons were
   killed, and 37 of 40 runs missed 1 s, because their subtrees were exempt for a second. A refusal now
   ends that exemption: 0 of 40.
5. **A node that could only send delayed its verdict past 10 s. Fixed for the known schedule** (`stream`,
   seed 38386). It reported a change 6.3 s after its last heartbeat, which discarded the evidence.

   | Unsolicited reports stop after | Seed 38386 | The random schedule of 16,000 nodes |
   |---|---|---|
   | never | fails | about 130 s |
   | 1.5 s | passes | stopped after 370 s, at twice the memory |
   | 4.5 s (chosen) | passes | 110 s |

   A report within those 4.5 s still restarts a detection.
6. **An outage of 3 s can end attached jobs. Not fixed; now documented.** The root was paused 4.6, 5.5 and
   6.5 s after an unrelated node froze, was replaced, and the job ended with 125. At 0, 1 and 8 s the
   job succeeded. In simulation the root was also replaced 12 times in 700 schedules of blackouts, and never in 700
   of pauses. No healthy node dies, and detached jobs continue.

| Changed test | Verdict |
|---|---|
| Fault triggers follow the received bytes | **As strict.** Retries precede the fault, and the history must still show it inside the transfer. |
| Failover tests no longer wait for a replaced root's exit | **Stricter.** |
| The simulator's deadlines and agreement | **Stricter.** A root loss extends no deadline, and three exemptions are gone. A second outage still extends one, as the fault model says. |
| The simulator's connection limit | **Stricter** unless nearly all processes pause. Route links count for every job, as the connections that they are compared with do. |
| Two mutations accepted any violation | **Weaker; restored.** A third now expects the missed fence deadline, which precedes the missed notice. |
| The planted duplicate packet | **No longer caught** with the new routes. `lose-rack` catches it, in 2 of 200 seeds. |
| The bound on a node's route links | **Dropped; restored** for outgoing links. |
| A popular rank's holder may send 17 copies instead of 9 | **Accepted.** It is still one per link. |

## Repeat at 98a0ff5

With `PROMISE_SEED=924221406`, all 39 random schedules, early faults and detection tests passed on the first run.

`test_root_is_cut_off_with_a_minority` had failed under sanitizers. **The test was wrong:** no promise puts
simultaneous deaths in one view. **Its replacement was weaker; restored.** It kept the 10 s deadline, but
reconnected the old root and the first dead nodes only after the last verdict. The root now returns at the
first verdict, and each node at its own: 28 of 28 runs passed, 13 with two views, the slowest detection in 6.3 s.

One failure also exceeded the documented 6 s: nodes that were lost with the root survived 6.23 s. The new bound
of 7 s fits these runs, but this test enforces only 10 s, and reconnects no node before its verdict.

From reading c7f6626, not reproduced: `poll_ranks` no longer reports a PMIx rank that exits with 0 without
finalizing until the helper answers, for up to 5 s. A fence that the rank has entered can be confirmed meanwhile.

## Third audit

After standby ranks, payload slots, message pacing, table preallocation, forwarded subset values, the launcher's
early return, the local client link and the takeover policy, which followed commit fc1fe10. At b7c698e, with
`PROMISE_SEED=590191710`, the checks below and those of `random_schedules` and `early_faults` passed on the first
run: 74 tests. No history had a wrong result, and the slowest fence failed after 8.4 s.

| Promise | Check | Result |
|---|---|---|
| All history checks while ranks are stopped and killed, relays pause or are lost, and links are reset or blackholed; with large messages, small ones and forwarded values | `flood_schedules`; earlier also under ASan | pass |
| The same with 1 to 40 ranks per node and messages of up to 16 MB, cold and on standby ranks | 8 runs; earlier 2 under TSan | once |
| A root pause around a verdict ends no attached job; two root losses keep a detached job's 10 s | `random_schedules` | pass; **finding 7** |
| A node's stores stay within its limit under uneven puts | `store_limit` | **finding 8** |
| A killed or stopped standby process starts no rank twice and blocks no launch | `job_boundaries` | **finding 9** |
| A standby rank has no variable, limit, umask, directory, affinity, signal state or descriptor of the tree or an earlier job | `job_boundaries` | pass |
| A successful launch leaves no process or open pipe; consecutive jobs fit an exact port range | `job_boundaries` | **finding 10** |
| Ranks' descendants and temporary files are gone when the launcher returns | 15 launches | once |
| Local clients survive or report the root's loss; a root lost right after a result leaves no job | 3 trees | once |
| Repeated barriers wait for all ranks, and fail in the same round everywhere | 4 kinds of fault | once |

7. **Two root losses could take 10.2 s with the new takeover policy. Fixed** by its author, who had first only
   documented it ([root-failover.md](root-failover.md)).
8. **Preallocation exceeded the node's memory limit. Fixed.** In each of 8 jobs on 16 nodes, rank 0 put 2 MiB and
   entered first. Under a limit of 32 MiB its node allocated 184 MiB, and a node that put no data 86 MiB. The
   allowance for estimates is now per node, and a batch of huge pages is at most half of the filled size. Freeing
   the pages was not tried, because the memfd's seal forbids punching holes.
9. **A stopped standby process failed the next launch at its timeout. Fixed** with a SIGCONT.
10. **A root that froze after the result stayed, with the caller's stderr open. Fixed.** The launcher had already
    returned, so nobody killed it. From the last result on, the root renews a kernel timer that sends it SIGKILL.

Five simulator seeds that the authors had found failed at b7c698e. They then changed the leases and the shutdown
([simulation.md](simulation.md), [root-failover.md](root-failover.md)), and fixed a resend after a pause that this audit had
missed (f893f45). At 555a200 four of the seeds pass. With `PROMISE_SEED=132517041`, so do all 51 tests of `random_schedules`,
`early_faults`, `flood_schedules` and `job_boundaries`; the slowest fence failed after 8.8 s. **Not fixed:**
`attached-outage-in-two-detections` 920130 and 8101508, in which a 3 s outage replaces a root with attached jobs.

| Changed test | Verdict |
|---|---|
| The leak tests wait for an exact number of standby ranks, and accept those processes | **As strict.** Both descriptor counts are taken with a full pool, and a leaked standby process fails the wait. |
| The simulator starts no daemon on a node that has failed | **Accepted.** It applied in 0 of 1,200 random and faulty-spawn schedules, which also pass without it. |
| The mesh's random faults, and the exit inside a PMIx fence, are parametrized | **Stricter.** The old cases remain. |
| The planted bug for `poll_ranks` follows its new signature | **As strict.** The audit did not run the mutations. |
| A poller on a busy machine may poll for 5 ms, and 5 ms more, instead of 1 ms | **Looser**, with the policy that it tests. It is no fault test. |

## Fourth audit

After the new takeover rules and leases, the message backlog and budgets, the warm launch changes and the store's
large folios, which followed commit c496fe2. At c985e42, with `PROMISE_SEED=651276919` and a load average of 30 to 46
on 32 cores, all 61 tests of `random_schedules`, `early_faults`, `flood_schedules`, `job_boundaries` and the new
`resident_schedules` passed on the first run. So they did at e2fd98c with 858741417. No history had a wrong result,
and the slowest detection or fence failure took 8.8 s.

| Promise | Check | Result |
|---|---|---|
| Warm launches start no rank twice during a root loss, and 3 s outages fail none | `resident_schedules` | pass |
| An outage behind silent children keeps the root; a root lost with them keeps the 10 s | the same | pass |
| A dead node that returns to the replaced root ends within 4 s; repeated pauses outlast no lease | the same | pass |
| All history checks with the root and relays lost during message floods | the same | pass |
| The other scenarios, with the cold tree's new prober rule | 193 tests at 01fa6c0, seed 27918168 | pass |
| The simulator's checks | 143,840 fresh schedules of all cases; 20,400 of them at c985e42 | pass; **finding 12** |
| Ordered incast, a receiver that sleeps 60 s, 16 MiB each way before a receive, the event descriptor | up to 200 ranks, messages of 0 B to 16 MiB | once |
| A daemon grows by less than 64 MiB | floods in phases of different sizes | **finding 11** |
| A death fails exactly the overlapping fences that include it; collectives are exact and shrinks agree | 400 to 900 sets; up to 33 of 57 ranks killed | once |
| Stores are correct and no larger than documented; ranks inherit no `SCHED_BATCH` or ignored signal | 1,000 to 1,040 ranks; by hand | once |

11. **A daemon grew by 70 MiB. Fixed** by smaller budgets ([messaging-flow-control.md](messaging-flow-control.md)). On
    24 nodes of 4 ranks, floods of one size distribution reached 54 MiB, and five in a row 65 and 70 MiB. The same
    load now reaches 45 MiB, and the worst of five shapes 47 MiB. The budgets are sums for one job.
12. **A death's report can still exceed 10 s after one outage. Not fixed; documented.** Ancestors go silent at the
    verdict and an outage precedes their bypass ([root-failover.md](root-failover.md)). A fresh seed hit it,
    `outage-in-hidden-tree` 49717181 with 10.1 s, and passed, because the simulator allows a node 1 s after its own outage.
    A second way to miss the 10 s, in cold trees only, was at first only documented too; 01fa6c0 fixes it.

Eight pauses of 3 s in a row killed nobody with gaps of 20 ms or more. With 3 to 5 ms nodes died, before these changes
too; with 10 ms, in one of two runs. Whether those nodes had answered in between was not recorded.

| Changed test | Verdict |
|---|---|
| The PMIx tests wait until all of the server's threads have stopped | **Stricter.** The pause is now certain to precede the rank's exit. |
| The MPI sandbox no longer sets `btl_tcp_if_include`; a finalized rank with a server that nobody resumes | **Stricter.** |
| The test of 1,024 remembered jobs adds `{member}` to its output pattern | **As strict.** The old pattern is now refused. |
| The probe for a private tmpfs uses `huge=always` | **As strict.** It follows the product's option. |
| A refused spawn's message is matched by its start instead of in full | **Slightly looser.** New tests match the added suffix; it is no deadline or safety check. |
| The message without a spare node is matched as a substring | **Accepted.** It now also requires both hosts. |
| The traffic benchmark has 33 cases instead of 31 | **As strict.** |
| The simulator's checkers and cases | **Stricter.** Only additions: the 4 s after a verdict, a bound on root processes, four cases. |

## Fifth audit

After the new failure detector, jobs that survive a root's replacement, and the default fence `auto`. The machine's load
average was 100 to 1,000 on 32 cores, mostly at idle priority. [failure-bound-review.md](failure-bound-review.md) checks the derivation.

Five schedules had broken the previous detector. They are now tests, which name no internals: the "probers" are the nodes that
send connection attempts to the lost one.

| Schedule | At 0ba720e | New detector |
|---|---|---|
| Probers stop in waves; an outage at 7 s | 10.5 to 10.9 s in 4 of 6 runs | 4.8 s |
| A daemon stops, then the root; a blackout at 7.3 s | 10.7 and 11.0 s in 2 of 2 | 4.8 s |
| Ancestors stop before they forward the death; an outage at 7 s | 10.2 to 10.6 s in 3 of 6 | 4.8 s |
| Repeated pauses of a resident root, one fence apart | the attached job ended | no job ends |
| Repeated blackouts, one fence apart | the attached job ended in 1 of 2 | no job ends |

The first three now end before their outage begins, so a further test aims every fault at the new declaration time. It takes up to 8.0 s.

| Promise | Check | Result |
|---|---|---|
| All history checks and deadlines | every scenario and seeded schedule at e1003cd, seed 7039175 | 435 of 436; see below. Slowest: 7.7 s |
| The same at dc107fc, seed 188550346 | 436 tests | pass; slowest 8.0 s |
| The same on 640 nodes: aimed faults, pauses and blackouts, cold and resident | 4 runs | once; 7.9 s |
| The simulator's checks | 4,800 fresh schedules of all cases | pass; slowest 8.9 s |
| Repeated pauses kill no node | `test_repeated_outages` | **finding 13** |
| Survivors of a mass failure outlast a pause | 600 nodes | **finding 14** |
| Output and input arrive once across three replacements, also with full buffers; statuses, signals and time limits hold | `test_root_replacement` | pass |
| Queued jobs keep their order; jobs submitted during replacements run once | the same; 2,334 jobs across 72 replacements | pass |
| Traffic per node is fixed while the root pauses | 16 and 128 nodes | pass: none when cold, at most 69 packets/s when resident. At 0ba720e it grew from 68 to 237. |
| A crash in 1 s and a silent death in 7 s, also if only TCP passes | `test_failover_scenarios`; the benchmark on 272 nodes | pass; 0.09 and 4.5 s |
| Idle cost at 2,000 nodes, cold | one sample | 0.06% median and 0.45% at most per daemon; root 0.5% |
| After a default fence, survivors of 15 holders, 25% or a contiguous 90% read every value; losing all holders fails no get | `test_default_fence` | pass; **finding 15** |
| A frozen machine or 5% paused delay other gets by at most 1 s | the same, on 128 nodes | pass; at most 0.34 s |

13. **A node that paused twice, with a fence in between, died if the root paused too. Fixed** (counterexample 2).
14. **With 70% of the nodes silent, paused survivors died. Fixed** (counterexample 1).
15. **A streamed table of up to 8 MiB was also pushed to every node. Fixed.** It moved 187 MiB between hosts, against 128 MiB for `collect`.

The one failure was the schedule's own: it stopped node 0's candidate, which had lost to node 2's and exited. It now asks the tree for its root.

At 2,000 x 64 on 250 two-core VMs the checker passed on 127,488 ranks, 12.1 million gets and 2.4 million delivered messages, with a measured
clock skew of 68 ms. Every process of one machine was stopped for good 0.28 s into the wireup fence; its kernel kept running. All survivors knew after
5.08 s, the fence failed after 5.14 s, and their next one took 0.58 s. Pauses of the root and of 100 daemons lasted 3.00 s and killed nobody.
The launcher's message named only the five nodes of the first declaration, not all eight.

| Changed test | Verdict |
|---|---|
| A pause no longer has to keep a resident root | **Follows the design.** Real processes must end with exactly one root and no ended job; the simulator allows one election per pause. |
| Attached and queued jobs must survive the root instead of ending with 125 | **Stricter.** |
| An outage of the whole network extends no deadline, in both checkers | **Stricter.** |
| The simulator's aimed case gives two losses and an outage the formula's 10.475 s, and spares the successors' group | **Accepted.** Both are beyond the promise as the fault model states it, which counts a lost successor as a loss of the root. |
| `membership_test`: the idle frame count, the view across a blackholed link, the time of a second loss | **As strict.** They follow the protocol, and keep the 7 and 10 s. |
| The tests of standby ranks, the takeover policy and verdict deferrals are removed | **Accepted.** So is their code. |
| A refused put fails one fence instead of all | **Follows the documented change**, with two more tests. |
| Dense readers may receive 107.7% of the table plus 4 KiB, instead of 107% | **Slightly looser.** It is no fault test. |
| Two tests of the background transfer spread their misses over readers; small tables are streamed | **As strict.** The same assertions, on loads that stay below the new rule for pulling the table. |
| Bound ranks wait for each other before they print their CPUs | **As strict.** |
| Usage and compatibility cases that are now supported are replaced by unsupported ones | **As strict.** |
| The resident Slurm test checks a prolog variable only for a job submitted inside the allocation | **New, and narrower** than the changelog's line. |

## Final check at d99df98

With `PROMISE_SEED=577799508`, 305 of 305 real-process tests passed on the first run; the worst detection took 7.8 s. 3,200 fresh
seeds of `resident-bound` passed, the slowest in 9.23 s. The review of changed tests found four that are weaker:

| Test | Change |
|---|---|
| `resident-bound` | Two root losses and an outage, which the fault model excludes from the 10 s, have 10.475 s instead of 9.5 s. |
| `test_log_has_the_causes_of_a_dead_tree` | It asserts a node's `lease_expiring`, and no longer that the root logs the loss of its quorum. |
| `ViewPassesABlackholedLink` | It allows 700 ms. The test of the old detector that it replaces allowed 5 ms. |
| `test_shortages.py` | It runs without sanitizers, although only UBSan fails without a free descriptor. |
