# The root evicted its own daemons' callbacks

**Found by** the independent tester of launches. Under Slurm, a launch of 560 healthy nodes failed with
"cannot connect to the parent daemon: Connection reset by peer" if the root paused for 1 s.

**Cause.** Slurm starts all daemons at once, and all call back the root. The root keeps 256 unauthenticated
connections per stage and resets the oldest. The dialer retried three times without a delay, and not at
all once the daemon's side of the handshake was complete. The daemon then took the reset for its parent's end.

**Fix.** Until it has its assignment, a daemon answers a reset with a new callback, up to 12 times. The delay doubles from 0.1 to 1.6 s,
plus as much jitter. A reset counts as a response. A parent that has exited refuses the next attempt, and one that has already handled
the slot dismisses it. The limits on unauthenticated connections are unchanged.

**Failed attempt.** The first version had delays of 0 to 0.8 s, and kept counting the 10 s of silence across resets.

| 2,000 daemons under Slurm 22.05, 8 hosts on 32 cores; no pause, or 3 s of the root | Load average near 100 | Idle |
|---|---|---|
| 15abd60 | 3 of 3 failed: reset | not run |
| First version | 3 of 3 failed: "has not responded for 10 s" | 2 of 2 passed |
| Final version | not run | 3 of 3 passed |

**Rejected, without a trial.** A larger limit during a launch also admits more strangers, and needs descriptors. Not accepting
while a stage is full lets 256 idle strangers block a launch. More retries in the dialer miss a reset after the client's handshake.

**Tests.** `LaunchSchedule.CallbacksThatABusyParentResetsAreRepeated`, and `tests/reproducers/launch/slurm_callbacks_evicted.sh`.

**Cost.** A daemon whose parent is killed during its callback exits up to 0.2 s later, or 3.2 s after four earlier resets (derived, not measured).
