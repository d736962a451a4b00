# The store limit drops a put of the next fence

Found by the independent tester of fences. Tests: `fence/limit_drops_put_of_next_fence.sh`,
`FenceTest.PutAfterTheEntryIntoAFencePastTheLimitFailsTheNextFence`, and the random schedules of `store_limit_schedule_test`.

A put between two `banyan_ifence` calls was dropped with the first fence, and the second succeeded. Lost puts were recorded per rank, and
any limit error cleared them. They are now recorded by put index (`LostPuts`), and an error clears only those before the rank's entry.

## Why a fence past the limit still drops puts

Blocks cannot be freed, because a get's pointer stays valid, so a table that does not fit never will. Either every later fence fails, or
later fences succeed without those puts; release 0.2.0 promises the second. What holds now is that no put is dropped silently: before
any fence succeeds without it, its rank gets `BANYAN_ERR_LIMIT_EXCEEDED` from a fence that it entered after the put.
Moving other ranks' records out of an abandoned block is no fix: if they were the excess, every fence of the node would fail.

**Cost.** A set of indexes per rank with lost puts. Not measured.
