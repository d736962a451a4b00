# `--ppn` was not a default of `--configfile` lines

The independent tester of launches found it: lines with `--nodes` got one rank per node.

**Cause.** A program's own placement copied only the job's distribution.

**Fix.** It gets the job's `--ppn` too, after the inherited variables.

**Test.** The reproducer.

**Cost.** None.
