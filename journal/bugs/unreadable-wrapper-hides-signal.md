# A model below an execute-only wrapper gets no signal

The independent tester of the output fixes found this regression: in `echo input | ./wrapper model` no checkpoint was written.

**Cause.** Below an unreadable parent, every reader of a pipe without a visible writer counted as a filter.

**Failed attempt.** Sparing only a reader without a handler killed `gzip`, which handles SIGTERM.

**Fix.** The daemon opens the pipe and asks the kernel whether it has a writer. **Test.** `unreadable_wrapper_hides_signal`.

**Cost.** One `open` and `poll` per such reader and signal.
