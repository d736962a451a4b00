# A second signal handler still lost a message in Python

The independent tester of the output and message fixes found it: 34 of 6,000 messages under frequent `SIGALRM`.

**Cause.** A kept call left the list before the `try` that would put it back.

**Fix.** It is only claimed, and leaves the list inside the `try`.

**Test.** The reproducer, whose 6,000 receives hit the window of microseconds many times.

**Cost.** None.
