# A raising Python signal handler discarded a call's result

- **Found by:** the independent tester of the client library.
- **Symptom:** `recv` skipped a delivered message, and neither `flush` nor `finalize` reported a failed send.
- **Cause:** Python runs a pending handler as soon as the ctypes call returns, before its status is even assigned.
- **Fix:** `_calls.py` stores the status inside `list.extend`, where no handler runs, and keeps an interrupted call. The
  next matching `recv`, `wait`, `wait_fence`, `flush` or `finalize` reports it; `flush` also reports an interrupted
  `send` that failed. Deferring the exception instead was rejected: it would delay or lose Ctrl-C. A kept result does
  not make the event descriptor readable.
- **Test:** `tests/reproducers/bindings/python_signal_loses_message.sh`.
- **Cost:** One more Python object for each of those calls (not measured).
