# Without root, about 1,000 busy threads per CPU starve the heartbeats

The independent testers of the guards and of request histories found it: healthy nodes were declared dead.

**Open.** An unprivileged daemon cannot raise its heartbeat thread's priority. Giving that thread a time slice of 0.1 ms with `sched_setattr`, which needs no
privilege, was tried: both reproducers still failed. `SCHED_IDLE` for the ranks was not tried; any other process on the machine would starve them, and
the daemon does not know how many threads they will start.

**Tests.** The reproducers `ranks_starve_heartbeat` and `threads_starve_heartbeats`, as expected failures.
