# Ranks that starve an unprivileged daemon's heartbeats

**Problem.** Without `CAP_SYS_NICE`, 1,024 ranks or 2,048 threads on one CPU got a healthy node declared dead (`ranks_starve_heartbeat`, `threads_starve_heartbeats`).

**Cause.** The wrong guess was a lack of CPU share. `/proc/PID/sched` (Linux 7.3, EEVDF) showed otherwise. Ranks keep the positive lag of their start-up while they sleep. When they wake together,
each is placed before the average virtual time, which fell from 1,691 to -6,199 ms within a second. The daemon's threads, placed during that fall, stayed runnable but
ineligible for over 4 s. Lag scales with weight, so no nice value helps. The root, in another session and so another autogroup, was never delayed.

| Tried, one run each | Result with 1,024 ranks |
|---|---|
| The daemon lowers the ranks' priority once its timer is late | Lost, as with threads: a starved daemon does not run |
| Ranks at nice 15 or 19, with slices of 0.1, 20 or 100 ms | Lost in all five combinations |
| `SCHED_IDLE` from the start | Lost; under `chrt --idle` one run survived a stall of 2.5 s |
| `SCHED_IDLE` as soon as the ranks *have* over 256 threads per CPU (kept) | Lost, but the 2,048 threads pass |
| That, and `setsid` in the daemon once those ranks have started (kept) | Passes, also as an ensemble |

**Costs.** An unprivileged daemon reads `/proc/loadavg` twice a second while it has a job, and counts its ranks' threads only if the machine has more than the limit. Other processes can starve
ranks above the limit. `setsid` works once, and only where autogroups apply; a [separate process](bugs/uncounted-ranks-starve-heartbeat.md) now spawns the later ranks.
