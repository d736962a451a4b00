# A model below an execute-only wrapper gets no signal

The independent tester of the output fixes found this regression: in `echo input | ./wrapper model` no checkpoint was written.

**Cause.** Below an unreadable parent, every reader of a pipe without a visible writer counted as a filter.

**Fix.** As elsewhere, such a guess spares only a process that does not handle the signal. **Test.** `unreadable_wrapper_hides_signal`.

**Cost.** The filter of an execute-only model gets a signal that it handles.
