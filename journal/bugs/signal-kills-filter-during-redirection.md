# A signal killed a script's filter during `function > file`

**Found by** the independent tester of the clients: the whole log of `exec > >(gzip > log.gz)` was lost, and the job died of SIGPIPE.

**Cause.** A filter's pipe had to be descriptor 1 or 2 of a process. During a redirection, the shell holds it in a descriptor from 10.

**Fix.** A shell's descriptors 10 to 31 count as its output. A shell is recognized by the name of its executable.

**Rejected.** The simpler rule, to spare every reader of a pipe that an ancestor writes, withholds the checkpoint signal from a model under
`Popen(stdin=PIPE)` or `coproc`.

**Test.** The reproducer `signal_kills_filter_during_redirection`; `test_filter_signals.py` guards the programs that must get the signal.
**Cost:** a program that a shell feeds through one of these descriptors, as after `exec {control}>fifo`, counts as a filter.
