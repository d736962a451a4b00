# Suspension and termination as state

**Problem.** Six bugs had one cause: a signal was a single event or an alarm, whatever the job's phase. `SIGSTOP` was dropped for a queued or launching job and
applied to an ending one. A 7 s alarm after `SIGTERM` ended the daemons, also for `scancel --signal=TERM`, while the root kept admitting jobs.

**Invariant.** Suspension is state of a submission at the root, termination overrides it, and only the root ends a tree.

| Decision | Rejected |
|---|---|
| One record per suspended submission | A flag per job: Ctrl-Z would write up to 16,384 records, and miss the jobs that the relay has not sent yet |
| A run that is preparing starts, and each rank is stopped as it starts | Holding `StartJob` would have to pause the launch timeout as well |
| A daemon's `SIGTERM` makes the root pause admission and ask `scontrol` | Acting only on the root's own `SIGTERM`: under `salloc` it gets none, a successor also gets `--signal=TERM`, and in a batch job a rank can die first. Identifying the sender through `/proc` fails with `hidepid` and in containers |
| A run that ends with status 143 also causes the query | A query after every run would load `slurmctld` |
| `SIGHUP` never escalates, and absorbs one `SIGTERM` | Ignoring every `SIGTERM` after `SIGHUP` leaves no way to escalate without a terminal |

`test_sigterm_still_ends_a_node_of_a_slurm_job` asserted the alarm. Its replacement asserts that the nodes survive, and that the root's `SIGTERM` ends the job with its grace period.

## Signals that reach only the task

Slurm's `proctrack_p_signal` for cgroups signals only tasks unless `SignalChildrenProcesses` is set, so no rank got `--signal` there; the tests use `linuxproc`, which signals all
descendants. Forwarding always would duplicate signals, and `scontrol show config` on every node would load `slurmctld`. The task keeps one idle child instead, and forwards if that
does not get the first signal within 1 s. This is tested by signalling the task, not with a real cgroup.

## Slurm's suspension

All leases had expired on resumption. A node cannot know whether the others were suspended too, so it assumes neither: its watchdog stops the ranks at the
real expiry, as it killed them before, and daemon, root and watchdog wait 8 s for a renewal. `valid_until` is unchanged, so no rank gets a result meanwhile.

- A suspension is a gap of over 4.5 s between checks that are 1 s apart. `SIGCONT` would not do: the cgroup freezer sends none. A pause of 3 s gets no grace, which keeps the 10 s bound.
- The watchdog repeats `SIGSTOP` every 10 ms, because Slurm's `SIGCONT` can reach a rank after it.
- A clock that omits suspensions was rejected: a node that is suspended alone would run for the rest of its lease beside its rerun.
- Under `salloc` the root runs on and would declare every node dead. Slurm's state changes 2 s before the `SIGSTOP`, so the root asks for it when nodes fall silent.

`BufferedHeartbeatsDoNotRenewTheLease` pauses a daemon for 6.5 s. It still asserts that the lease, which the watchdog enforces, is not renewed; the daemon's own exit is now 8 s after it resumes.

**Cost.** A watchdog and a monitor thread each wake once per second. A silent node costs up to four `scontrol` calls.
