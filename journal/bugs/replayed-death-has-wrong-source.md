# A replayed PMIx death had the wrong source

**Found by** the independent tester of the connector fixes: with OpenPMIx 3.2 and 4.2, the deaths of two ranks reached later handlers with the same source.

**Cause.** `EventDelivery` left the replay to the client's cache, which loses the source.

**Fix.** The [change that caused it](filtered-handler-hides-deaths.md) was reverted, which reopens that bug.

**Test.** The reproducer `replayed_death_has_wrong_source`.
