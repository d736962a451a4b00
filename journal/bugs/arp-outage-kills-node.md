# An outage of 2.95 s kills a node when ARP must be repeated

The independent tester of request histories found it, in a resident tree.

**Cause.** The kernel repeats ARP once per second, so the outage lasts up to 4 s. The resident timeout of 20 rounds has none to spare.

**Open.** A timeout of 5 s would raise the resident bound from 9.5 to 10.5 s, which breaks the other promise. No other fix has been tried.

**Test.** The reproducer, as an expected failure.
