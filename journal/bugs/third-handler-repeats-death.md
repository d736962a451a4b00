# A third PMIx handler repeated a death

**Found by** the independent tester of the connector fixes: an OpenPMIx 5 client with a filtered and an unfiltered handler got a death again
when it registered a handler for that rank.

**Cause.** `EventDelivery` sent the death without recording it as received, because the client does not report the unfiltered handler.

**Fix.** The [change that caused it](filtered-handler-hides-deaths.md) was reverted, which reopens that bug.

**Test.** The reproducer `third_handler_repeats_death`.
