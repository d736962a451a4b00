# A job's result

## Problem

Seventeen bugs had one shape: the root committed a result before every party had reported, or edited a reason string by offset when a report came late.
The open ones were a peer's failure that hid a node's crash, a delayed failure that lost to a later `kill` or node error, dropped warnings, a launcher's
write error that was logged as a success, and a message that did not say why survivors had been ended.

## Invariant

A result follows every node's acknowledgement of the first failure and the launcher's last write, and holds all warnings and lost nodes.

`JobFailures` stores structured failures, keeps minima, and formats the message on demand. It replaces ten fields of the run, `record_cause`,
`replace_cause` and the string edits. `JobWarnings` does the same for warnings. Both are in the job's record before their reports are acknowledged.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Did a lost node outlive a rank's failure? | Heartbeat rounds alone: an earlier attempt gave 125 in 6 of 6 runs for a crash that followed the failure. A report from every node: N unmerged frames per failed job | One merged vote, `FailureAcknowledged`. A heartbeat answer or the node's own report of a failure also counts. One round trip stays unordered, and goes to the loss |
| Is a silent node treated like a crash? | Yes: the simulator then blamed a partition that began 8 ms after a rank's crash, in `random` seed 248 | Silence closes no connection, so it comes first only if the node had missed a round before the failure |
| What may a loss displace? | Everything later than its last answer: Ctrl-C beside a frozen node would give 125, and a missing program would be blamed on a node | Only a rank's failure, which can be its consequence |
| One clock across roots | The record's age: it omits time spent in a paused process's socket, so it bounds an old cause from the wrong side | The earlier proofs (repeated report, offset from the `JobPrepared` vote), now for every kind of cause. The record has the vote's time, so a second successor can use them too |
| The launcher's last write | A second phase after the drain: a new state for stalled and lost launchers. Amending a committed result: `wait` races with it | The existing output receipt, sent after the write instead of after the receive. The stall and discard rules apply unchanged |
| When to print the cause | At `JobFailed`: the cause can change 0.1 s later, which gives two contradicting lines | Only if the result is late: 7 s after `EndJob`, or at the next report of a core dump |

## Costs and limits

- A job with a failed rank costs one announcement and one vote more.
- An attached job whose output is unread now has no result until it is read. Before, the first 1.5 MiB did not count. Its slots are free as before.
- An error that NFS reports only at `close` at first still followed the logged result (`close_error_is_logged_as_success`). Flushing before each receipt would make every
  burst of output a synchronous write. Each node now ends its output with an empty frame, and the launcher flushes before the receipt of that frame. Only a job whose
  destination can defer errors asks for it (`JobSpec.marks_output_end`): otherwise every job that has ever printed would need its launcher at its end, and one more round trip.
- A cold launch has no receipts. With `--log`, its root holds a successful result until the launcher has confirmed the output (`HeldResults`).
- An MPI abort is reported 250 ms late, and its announcement keeps later exits behind it. If the root has not acknowledged that announcement by then, the abort
  is now timed at 50 ms after its call. Doing so always would blame the abort whenever a loaded daemon notices the provoking crash late, so an exit within
  the 250 ms on a node that alone misses the announcement is still the cause. [No order can be known](order-of-causes.md) there.

## Changed tests

`DelayedFailureReplacesLaterLosses` and `DelayedFailureAfterANodesLastAnswerDoesNotReplaceItsLoss` compare the whole reason, which now also names the
later lost nodes and what ended the job. Their causes and statuses are unchanged.

The simulator's first-cause checker now accepts a lost node as the cause if it failed within one heartbeat round after the first deaths. In
`failover-after-rank-crash` seed 15 a daemon and the root crash 4 ms after a rank, and no survivor can tell that from the opposite order.
