# A power loss removed confirmed results from the event log, and a new tree file

**Found by** the independent tester of the operator's tools.

**Symptom.** After `wait` had confirmed six results, a copy of the ext4 device had none of them, and the tree file only under its temporary name.

**Cause.** Nothing synced the log or its directory.

**Fix.** `start`, and a `wait` that returns 0, sync the log files and the directory, on a thread for which they wait at most 0.5 s.
The root does not sync: a process cannot exit during a sync, so a slow disk would delay the detection of its death.

**Cost.** The median of 100 `wait` commands rose from 3.1 to 5.5 ms, and beside two `dd conv=fsync` loops from 4.3 to 14.8 ms.
One `start` beside those loops took 147 ms instead of 30. A slow local disk delays the exit until the sync returns.

**Test.** `tests/reproducers/event_log/power_loss_empties_event_log.sh`.

**Second fix.** `run --detach` and a failing `wait` sync in the same way. `power_loss_drops_submission.sh` covers
`run --detach`; the failing `wait` has no test. An earlier trial raised the median of `run --detach` from 9 to 14 ms, and on the busy disk
from 12 to 36 ms (maximum 201 ms). The exit after a failure can be 0.5 s later.

**Open.** A command on another host cannot sync the root's local disk, and a rotation depends on the kernel's writeback.

A sync in attached `run` was written and left out: it had no test, and would slow every warm launch.

**Later.** [A redesign](../confirmed-events.md) took up what this entry leaves open.
