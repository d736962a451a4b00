# A successor that the launcher cannot reach ends attached jobs

The independent tester of request histories found it: with one blackholed path, a pause of the root of 1.5 s ended the job 15 s later.

**Cause.** The lowest node hosts the successor, and clients have no relay: daemons only tell them the root's address.

**Open.** A fix needs daemons that forward a client's link. There was no time for an attempt.

**Test.** The reproducer, as an expected failure.
