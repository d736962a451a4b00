# Repeated faults of the root delay a death beyond 10 s

The independent tester of request histories found it: 12.7 s with three pauses of a cold root, and 14.1 s with 12 lost resident roots.

**Open.** For a cold job both promises cannot hold. Only the root decides deaths, so while it is paused at the deadline nobody can
be told. Nor can it count its pauses against a node: with pauses of 3 s that leave it milliseconds in between, a healthy node's
answers are as absent as a dead node's, and the promise that pauses kill nobody forbids a verdict. Pauses may repeat without
limit, so the delay has none. For lost resident roots a successor's idle first round might be saved; that was not attempted,
because the lease formula depends on it.

**Test.** The reproducer, as an expected failure.

The two `resident-bound` schedules whose test had been changed are restored with the deadline of 9.5 s. Seed 50002276 (two losses and an
outage) passes, as did 1,500 other schedules of that kind, although the formula allows 10.475 s. Seed 40000735 (three losses and an outage) is an
expected failure, and about 1 in 1,000 schedules that can lose a successor fails likewise.
