# With a full store, a rank read its own replaced value

**Found by** the independent tester of the core. The put and the get both returned `BANYAN_OK`, and no call reported the limit.

**Cause.** A put has no response, and only a fence reported its refusal. The request that precedes a rank's get of its own key always succeeded. The
library also omitted that request after any other completed one, such as a fetch or a failed fence.

**Failed attempt.** That request failed for all keys, until the daemon had the outcome of a fence. A second tester found that fenced keys became
unreadable, and that the old value returned between `banyan_ifence` and `banyan_wait_fence`.

**Fix.** The daemon's session records the keys whose latest put was refused. The request names the key, and the first put that no fence has
reported to the application, which only the library knows.

**Tests.** The reproducers `full_store_returns_old_own_value`, `pending_fence_exposes_old_own_value` and `refused_put_hides_other_own_keys`.

**Cost.** Until that report, a get of an own key takes two requests. The record is memory beyond the store's limit, so it has 4,096 keys per rank;
with more unreported ones, the gets of all the rank's own keys fail. Programs with an older libbanyan keep the bug.

The remainder past 4,096 keys was [fixed later](many-refused-puts-hide-own-keys.md).
