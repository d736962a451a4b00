# A signal killed a filter whose input had ended

**Found by** the independent tester of the clients: after `{ step; } > >(filter)`, a SIGUSR1 during the next step lost the log, with status 0.

**Cause.** A filter's pipe needed a live writer.

**Fix.** The reader of an anonymous pipe without a writer is spared if it has no handler for the signal and its parent has started a later command.

**Still open** (`signal_kills_awaited_filter`). With a handler, or without a later command, the filter has the descriptors of `model <<EOF` or
`echo input | model`, which need the signal. The signal masks do not tell them apart either: bash 5.2 resets them when a process substitution executes
its command.

**Test.** The reproducer `signal_kills_draining_filter`; `test_filter_signals.py`. **Cost:** `model <<EOF &` without a handler counts as a filter while
a later command runs, so an ended job kills it only with SIGKILL.
