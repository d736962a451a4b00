# A PMIx client's own events evicted a death

**Found by** the independent tester of the connector fixes: with OpenPMIx 3.2 and 4.2, a rank with a filtered death handler sent over 512 events.
Its later handler for another dead rank never ran.

**Cause.** `EventDelivery` left the replay to the client's cache, but did not count the client's own events, which share its 512 entries.

**Fix.** The [change that caused it](filtered-handler-hides-deaths.md) was reverted, which reopens that bug.

**Test.** The reproducer `own_events_evict_death`.
