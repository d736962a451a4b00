# Two orders of causes that were wrong

## An abort and an exit on a node that misses its announcement

An abort is reported 250 ms late, so that a crash that has provoked it comes first. `unobserved_exit_replaces_abort` pauses node 1's daemon, and has two executions:

| Execution | Correct status |
|---|---|
| Rank 0 aborts with 42. After 80 ms rank 1 exits with 3, and the daemon resumes. | 42 |
| Rank 1 exits with 3, and rank 0 aborts with 42. After 80 ms the daemon resumes. | 3 |

In both, the root gets the abort at the same time, and the daemon finds a zombie and the announcement when it resumes. Linux gives an unprivileged parent no time of a
child's exit. So the observations are equal, and any rule is wrong in one execution. A running daemon whose parent is paused is in the same position, unless it polls to
prove that it has not been descheduled itself.

**Attempt.** Always time the abort at 50 ms after its call. The first execution then gave 42 in 3 of 3 runs, and so did the second. Without the change both give 3, in
5 of 5 runs. The second is the common one, since a crash provokes aborts, so the change was dropped. This is a limit of the design.

## A delayed failure and a cause that an earlier root has recorded

The node times its failure from its own `JobPrepared` vote, and the root its cause from that vote's completion. The difference counts against the failure, as does 0.1% of the run time
for clock drift. `delayed_failure_loses_to_later_kill` prolongs the preparation to 2 s, and a `kill` then wins although it comes 1 s after the failure.

**Attempt.** Time the failure from the receipt of `StartJob`. That script then passed 3 of 3 runs. But the node's reference now follows the root's, so a smaller offset proves nothing:
in `delayed_start_keeps_earlier_kill`, 6 of 6 runs blamed a rank that the `kill` itself had ended. Without the change, 7 of 7 named the `kill`. It was dropped.

**Fix: sync points** (`core/job/sync_points.hpp`). A reference is sound only if it is a vote: each node's time precedes the root's, by at most the round trip. The root now keeps the vote
with the least error, and repeats it: every 20 s against drift, and after 0.1, 0.4, 1.6 and 6.4 s while the error exceeds 25 ms. If the error exceeds that interval, it repeats it at once, together with `StartJob`.
The first estimate had counted an update of the job's record for each vote. None is needed: only a cause names its sync point, nodes keep the best and the newest, and the series ends with the first cause.

| Rejected on paper | Why |
|---|---|
| The lease's relation between rounds and a node's clock | Its error is 2.5 rounds, or 0.5 s, and it crosses threads. |
| A round trip after the cause, to a node that then serves as a witness | The failing node is the one that cannot answer, and a job on one node has no other. |
| One series for the whole tree | Any slow node would loosen every job's reference. |

`JobFailoverTest` has a preparation of 2 s and a run of 1,000 s, each with a lead of 100 ms: all 40 cases fail without the series, and pass with it. A failure 1 ms after the `kill` never wins, whichever
vote is slow. Both scripts pass. What remains is a lead below the best recent round trip plus 50 ms.

## A crash after a rank's failure, beside a frozen node

In `stream`, seed 520300001, a rank crashed, and 0.1 s later ten nodes did. All ten had voted that they had outlived the failure, but a frozen node held up that vote,
so the root knew nothing about any of them and named their loss.

The root now also asks for the announcement's receipts, which merge for 10 ms per level and wait for no sibling. The vote stays, because it is faster in a healthy tree.
An extra heartbeat would have served too, but its answers belong to another thread and are timed only by rounds. A node below a silent head gives no receipt until
the bypass, so its next heartbeat answer still has to stand in.

**Open:** in `random`, seed 630000242, the network drops every packet from 4 ms after the rank's crash, and a node crashes 4 ms after those 3 s. No packet of that node follows the
rank's crash, so the root sees the same as if the node had crashed first. The code before the change fails this seed too.
