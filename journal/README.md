# Journal

Each entry has a problem, the options that were tried with their numbers, and the choice. Entries describe the code of their time; `docs/` describes today's.
[bugs/](bugs) has one entry per bug, named after its reproducer. [not-landed/](not-landed) has unfinished work.

## Key decisions

| Decision | Entries |
|---|---|
| Daemons start along a tree, and no rank starts before the node table is committed | [spawn tree](spawn-tree.md), [spare nodes](spare-nodes.md), [bad hosts](bad-hosts.md), [growth](growth.md), [shortcut](spawn-shortcut.md), [stalled spawns](stalled-spawns.md), [first rank](first-rank.md) |
| The control tree is a function of the view, so a repair is only a new view | [control tree](control-tree.md) |
| Deaths are counted in heartbeat rounds, with a derived bound | [detection](failure-detection.md), [the bound](failure-bound.md) |
| Suspicion creates bounded work at the root | [mass failure](mass-failure.md), [on VMs](mass-failure-on-vms.md) |
| Waiting for a CPU counts against nobody; no declaration during a search; every node looks for a relay | [overload and search](overload-and-search.md) |
| Children, links and views stay bounded when machines starve | [starved machines](starved-machines.md) |
| Heartbeats report a rank's failure; the root probes relayed and overdue nodes itself | [deaths in an overload](deaths-in-an-overload.md) |
| Deaths also travel with the heartbeats, and an expired lease only stops the ranks | [deaths on heartbeats](deaths-on-heartbeats.md), [shared CPUs](late-deaths-on-shared-cpus.md) |
| No detached job starts before its start is synced, by any process that reaches the store | [writers](queue-store-writers.md), [withheld starts](withheld-starts.md) |
| A dead backup is replaced, and a silent one is used again | [life cycle](backup-life-cycle.md) |
| A launch records which variables it has set | [origins](variable-origins.md) |
| Filters are still told from programs by their descriptors | [one rule](one-rule-for-filters.md) |
| Nodes join under new indexes | [node joins](node-joins.md) |
| A resident tree replicates its decisions and replaces its root | [failover](root-failover.md), [replicated log](replicated-log.md), [queue](job-queue.md), [throughput](job-throughput.md) |
| Detached jobs are synced to a store, and a resume needs proof that the old tree has ended | [queue store](queue-store.md) |
| A fence is two votes, and its data avoids the root | [protocol](fence-protocol.md), [data](fence-data.md), [store](store.md) |
| A streamed table has one complete copy, on the launcher's host | [stream](stream.md), [backup](fence-backup.md), [uploads](backup-upload.md), [automatic streaming](auto-fence.md), [the default](default-fence.md) |
| Only gateways hold copies, and misses travel in rounds | [cost of a miss](miss-cost.md), [fewer rounds](get-rounds.md), [read patterns](read-patterns.md) |
| Messages have their own routes and flow control | [routes](message-routes.md), [flow control](messaging-flow-control.md) |
| PMIx programs get banyan's own client | [client](pmix-client.md), [its loader](client-loader.md), [front ends](mpi-front-ends.md) |
| A fence across jobs builds on each job's own, and fails with an announced end | [groups across jobs](groups-across-jobs.md), [their values](values-across-jobs.md), [Open MPI's handshake](open-mpi-handshake.md) |
| A session ends with its own process, and a job with its last writer | [program identity](program-identity.md), [job end](job-end.md), [signals](signal-state.md) |
| A result is derived from structured failures, and synced before it is confirmed | [result](job-result.md), [confirmed events](confirmed-events.md) |
| A child job is an ordinary run that is admitted at once or refused | [child jobs](child-jobs.md) |
| Other launchers' settings are honoured or refused | [settings](other-launchers-settings.md), [command lines](launcher-compatibility.md) |
| The simulator runs the daemon's own protocols | [simulation](simulation.md), [costs](simulated-costs.md), [promise checker](promise-checker.md) |

## Other entries

| Subject | Entries |
|---|---|
| Jobs and ranks | [broadcast](broadcast.md), [ensembles](ensembles.md), [gpus](gpus.md), [heartbeat-starvation](heartbeat-starvation.md), [node-variables](node-variables.md), [output-buffering](output-buffering.md), [output-inodes](output-inodes.md), [process-management](process-management.md), [queue-exceptions](queue-exceptions.md), [rank-start](rank-start.md), [resident-tree](resident-tree.md), [site-portability](site-portability.md), [small-jobs](small-jobs.md), [standby-ranks](standby-ranks.md), [startup-cost](startup-cost.md), [stdin-for-all](stdin-for-all.md), [steps](steps.md), [tolerated-deaths](tolerated-deaths.md), [upgrade-in-place](upgrade-in-place.md), [firewall-evidence](firewall-evidence.md), [order-of-causes](order-of-causes.md) |
| MPI | [mpi-oversubscription](mpi-oversubscription.md), [mpich-start](mpich-start.md), [open-mpi-start](open-mpi-start.md), [pmi1-speed](pmi1-speed.md), [pmix-correctness](pmix-correctness.md), [pmix-speed](pmix-speed.md) |
| Messages and links | [message-fairness](message-fairness.md), [message-latency](message-latency.md), [message-pacing](message-pacing.md), [message-tail](message-tail.md), [slow-links](slow-links.md), [tls-links](tls-links.md), [tls-records](tls-records.md), [unreachable-links](unreachable-links.md) |
| Fences and the store | [barrier-page](barrier-page.md), [client-library](client-library.md), [collectives](collectives.md), [compression](compression.md), [store-accounting](store-accounting.md), [store-bypass](store-bypass.md), [subset-links](subset-links.md), [table-allocation](table-allocation.md), [table-cost](table-cost.md), [table-folios](table-folios.md), [table-scans](table-scans.md) |
| Tests and measurements | [where-time-goes](where-time-goes.md), [speed-of-0.5.0](speed-of-0.5.0.md), [baseline](baseline.md), [ci-time](ci-time.md), [slow-machine](slow-machine.md), [flaky-reproducers](flaky-reproducers.md), [floor-probe](floor-probe.md), [full-scale-run](full-scale-run.md), [performance-history](performance-history.md) |
| Reviews and audits | [source-layout](source-layout.md), [design-review](design-review.md), [failure-bound-review](failure-bound-review.md), [fence-store-leads](fence-store-leads.md), [known-bugs-audit](known-bugs-audit.md), [leads](leads.md), [narrowed-promises](narrowed-promises.md), [promise-audit](promise-audit.md), [release-0.3.0-checks](release-0.3.0-checks.md), [release-0.4.0-checks](release-0.4.0-checks.md), [removed-mechanisms](removed-mechanisms.md), [review-of-changed-tests](review-of-changed-tests.md), [review-of-child-jobs](review-of-child-jobs.md), [review-of-control-plane](review-of-control-plane.md), [review-of-default-fence](review-of-default-fence.md), [review-of-fence-and-pmix](review-of-fence-and-pmix.md), [review-of-operation](review-of-operation.md), [review-of-overload-and-launch](review-of-overload-and-launch.md), [review-of-process-fixes](review-of-process-fixes.md), [review-of-release-features](review-of-release-features.md), [review-of-release-promises](review-of-release-promises.md), [review-of-settings](review-of-settings.md) |
