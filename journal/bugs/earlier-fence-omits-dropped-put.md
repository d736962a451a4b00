# Earlier fence omits dropped put

Found by an independent tester. Test: `tests/reproducers/store/earlier_fence_omits_dropped_put.sh`.

A pending fence succeeded, and its participants read a replaced value, after a later fence over another set had exceeded the store limit.
That failure erased the rank's record of lost puts before the pending fence had cast its enter vote.

Before the erasure, the node now marks each earlier entry of the rank that lacks one of those puts, and that fence fails too.

**Cost.** One pass over the job's pending entries per refused fence.
