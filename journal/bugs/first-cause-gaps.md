# A delayed failure report did not replace every later cause

- **Found** by the independent tester of the queue's fixes, with a paused relay. The job got the status of a later loss of a node or, after a
  failover, of a later failure.
- **Cause.** The root knew no time for a loss, nor for a cause that another root had recorded.
- **Fix.** A cause has a lower bound of its time, and a failure whose upper bound is earlier replaces it.
  - For a loss it is the start of the last round that the nodes have answered. The time of the declaration would let a failure that the loss has caused replace it.
  - For a rank's failure that an earlier root has recorded, its node reports the age again once the new root has acknowledged the repeated failure. The bound
    is the arrival of that failure minus the age. A node with a failure votes on the job's end again only after that. No two hosts' clocks are compared.
  - The age has 64 bits, since 32 ended at 71 minutes. The rank that replaces a cause is now also among the result's dead ranks.
  - For a loss or time limit that an earlier root has recorded, the job's record has the cause's offset from the completed `JobPrepared` vote,
    and `FailureAge` has the failure's offset from its node's own vote, which is earlier. A failure with a smaller offset replaces the cause.
    `failover_keeps_later_node_loss` shows this.
- **Remains.** A failure within about one round before a loss cannot be ordered. An earlier root's loss or time limit is kept if the failure's lead
  is below 0.1% of the job's run time (the allowance for clock drift) plus the node's wait for the vote's completion, or if that root did not
  start the job. An earlier root's rank failure is kept if its node is dead. So are a node's own error, a signal and `kill`. No code was tried for these.
- **Tests.** The reproducers `later_node_loss_becomes_first_cause`, `failover_keeps_later_first_cause` and `failover_keeps_true_first_cause`, and
  `JobProtocolTest.DelayedFailure*`.
- **Cost.** After a failover, the result of a failed job takes two more round trips.

A script for the time limit failed 6 of 6 runs without this fix and passed 6 of 6 with it. It is not kept, because its setup raced with its own 1.5 s limit.

**Later.** [A redesign](../job-result.md) took up what this entry leaves open.
