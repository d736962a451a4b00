# A held send to a finalized rank stayed pending

A developer reproduced a tester's lead. While slow receivers held a sender's window, its `banyan_isend` to a rank that had finalized got no outcome until they read.

**Cause.** The daemon failed only messages of which it had a fragment. For this one it had an offer, and the destination's node did not report an end that followed the offer.

**Fix.** An offer watches its destination. The sender's daemon records the offered destinations, and fails them when they end.

**Test.** The reproducer `full_window_hides_finalized_rank`, with the end before and after the send.

**Cost.** A set of ranks per sender, and one record per offering node when a rank ends.
