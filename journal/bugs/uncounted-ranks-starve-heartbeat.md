# Ranks that started after the daemon's `setsid` starved its heartbeats

- **Found** on an emulated slow machine: 1,024 ranks of an ensemble on one CPU began to compute at the end of their launch, and the unprivileged daemon was declared dead.
- **Cause.** [The guard](../heartbeat-starvation.md) can call `setsid` once. So it waited until the rank count was stable, which could be too late, and all later ranks shared the daemon's autogroup.
- **Fix.** The daemon leaves its session as soon as the limit is exceeded, before the first such rank starts. `banyan-spawn` stays behind and clones all later ranks, with `CLONE_PARENT`.
- **Rejected, on paper.** A session for each rank would give the ranks 1,024 shares against the daemon's one. A proxy for every launch would cost each rank two context switches.
  `CLONE_VFORK` in the proxy would serialize all starts behind one `execve`, so the requesting thread waits on `CLONE_CHILD_CLEARTID` instead.
- **Tests.** The reproducer `deaths/uncounted_ranks_starve_heartbeat`, and `clone_proxy_test`.
- **Cost.** None for a daemon that is privileged or has never had over 256 threads per CPU. Otherwise one process and one thread. The ranks' process groups then count as orphaned,
  so their default action for SIGTSTP is to ignore it; before, that held only for the job that exceeded the limit.
