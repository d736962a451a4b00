# A message that Python had kept left the event descriptor silent

A tester found it with a signal handler that raised during `recv`.

**Cause.** The binding keeps the result of an interrupted call, and returned libbanyan's descriptor, which does not know that.

**Fix.** It returns an epoll instance over that descriptor and a pipe, which is readable while a result is kept.

**Test.** The reproducer `python_signal_hides_message_from_event_descriptor`.

**Cost.** Three more descriptors in a Python rank that calls `get_event_fd`.
