# A delayed failure report did not replace every later cause

- **Found** by the independent tester of the queue's fixes, with a paused relay. The job got the status of a later loss of a node or, after a
  failover, of a later failure.
- **Cause.** The root knew no time for a loss, nor for a cause that another root had recorded.
- **Fix.** A cause has a lower bound of its time, and a failure whose upper bound is earlier replaces it.
  - For a loss it is the start of the last round that the nodes have answered. The time of the declaration would let a failure that the loss has caused replace it.
  - For a rank's failure that an earlier root has recorded, its node reports the age again once the new root has acknowledged the repeated failure. The bound
    is the arrival of that failure minus the age. A node with a failure votes on the job's end again only after that. No two hosts' clocks are compared.
  - The age has 64 bits, since 32 ended at 71 minutes. The rank that replaces a cause is now also among the result's dead ranks.
- **Remains.** A failure within about one round before a loss cannot be ordered. A loss or time limit that an earlier root has recorded is kept, and so is
  its cause if that node is dead. So are a node's own error, a signal and `kill`. No code was tried for these. The age of the job's record
  would carry a time across roots, but only as an upper bound. `failover_keeps_later_node_loss` is expected to fail.
- **Tests.** The reproducers `later_node_loss_becomes_first_cause`, `failover_keeps_later_first_cause` and `failover_keeps_true_first_cause`, and
  `JobProtocolTest.DelayedFailure*`.
- **Cost.** After a failover, the result of a failed job takes two more round trips.
