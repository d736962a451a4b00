# Two orders of causes that stay wrong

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

Only a lead below one message delay cannot be known, so this is no limit of the design. A vote that the root repeats every few seconds, and whenever the last one was slow, would
give a recent and tight reference. It costs each running job a periodic announcement and an update of its record, and was not built.
