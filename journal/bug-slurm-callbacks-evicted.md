# The root evicted its own daemons' callbacks

**Found by** the independent tester of launches. Under Slurm, a launch of 560 healthy nodes failed with
"cannot connect to the parent daemon: Connection reset by peer" if the root paused for 1 s.

**Cause.** Slurm starts all daemons at once, and all call back the root. The root keeps 256 unauthenticated
connections per stage and resets the oldest. The dialer retried three times without a delay, and not at
all once the daemon's side of the handshake was complete. The daemon then took the reset for its parent's end.

**Fix.** Until it has its assignment, a daemon answers a reset with a new callback, after a random delay in a window
that doubles from 0.1 to 0.8 s. A parent that has exited refuses that attempt, and one that has already handled the slot dismisses it.
The 10 s without a parent still end the daemon, and the limits on unauthenticated connections are unchanged.

**Rejected, without a trial.** A larger limit during a launch also admits more strangers, and needs descriptors. Not accepting
while a stage is full lets 256 idle strangers block a launch. More retries in the dialer miss a reset after the client's handshake.

**Tests.** `LaunchSchedule.CallbacksThatAPausedParentResetsAreRepeated`, and `tests/reproducers/launch/slurm_callbacks_evicted.sh`.

**Cost.** A daemon whose parent is killed during its callback exits up to 0.8 s later (derived, not measured).
