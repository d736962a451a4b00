# With a full store, a rank read its own replaced value

**Found by** the independent tester of the core. The put and the get both returned `BANYAN_OK`, and no call reported the limit.

**Cause.** A put has no response, and only a fence reported its refusal. The request that precedes a rank's get of its own key always succeeded. The
library also omitted that request after any other completed one, such as a fetch or a failed fence.

**Fix.** That request fails while the rank has a refused put that no fence has reported. Only its success, or a fence's, confirms puts.

**Test.** The reproducer `full_store_returns_old_own_value`.

**Cost.** Until that fence, the gets of all the rank's own keys fail: a record of the refused keys would be memory beyond the store's limit.
