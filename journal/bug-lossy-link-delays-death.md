# Lossy paths delayed a death beyond 10 s

The independent tester of request histories found it: with 55% loss between pairs of nodes.

**Cause.** A link that makes some progress never failed, so no relay replaced it.

**Fix.** That of [bug-idle-blackholes-delay-rank-death](bug-idle-blackholes-delay-rank-death.md). The direct link is used again once it reconnects, so each loss can still cost 0.4 s.

**Test.** The reproducer. It depends on timing.

**Cost.** None.
