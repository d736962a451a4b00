# `banyan start --ppn` ignored `max_slots`

The independent tester of resident trees found it: 8 ranks ran on a host that allows 2.

**Cause.** The nodes were selected with one rank each, and `--ppn` was never checked.

**Fix.** They are selected with `--ppn`, as in a cold launch.

**Test.** The reproducer.

**Cost.** None.
