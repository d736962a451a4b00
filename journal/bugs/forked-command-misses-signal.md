# A command that a script started during the ending signal missed it

CI found it: `test_abort_is_the_cause_and_not_a_later_exit[1]` took 5.3 s and printed "killed 'sleep', which the ranks left running".

**Cause.** bash blocks `SIGTERM` and `SIGCHLD` before `fork`. A signal to the process group in that interval stays pending in the
shell, which forks and then dies. The child has no pending signal, so it ran through the whole grace period. The `SIGSTOP` for an
aborting process widens the interval. Four bash ranks that abort and then run `sleep` showed it in 7 of 900 jobs.

**Fix.** `FatalSignals` records the members of a group that gets an ending signal, if none of them handles, ignores or awaits it.
When the node's ranks have exited, any other orphan of that group gets the signal. The same job then showed it in 0 of 3,600 runs.
The test that found it is unchanged.

**Regression.** The first version took any process that blocks `SIGCHLD` too for a forking shell. The independent tester of the fixes
showed that it killed the checkpoint writer of a rank with a `sigwait` thread or a signalfd (`repeated_signal_kills_checkpoint_writer`).
Such a process must now also have one thread and no signalfd. One that only polls `sigpending` still looks like a shell.

**Rejected.** Omitting the message would leave the 5 s. Signalling every new orphan would end a checkpoint writer that a handler has
started, so a group with a handler or a filter keeps the race: its late command gets only the `SIGKILL`, with the message.

**Test.** `test_child_forked_while_the_signal_is_pending_gets_it` failed without the fix, for a rank and behind a wrapper.
`test_child_of_a_rank_that_outlives_the_signal_keeps_the_grace_period` guards against the rejected fix, and passes on both.

**Cost.** About four reads in `/proc` per process of a job that is ended by a signal. Nothing for other jobs.

`forked_command_misses_signal` shows the remaining race deterministically, as an expected failure.
