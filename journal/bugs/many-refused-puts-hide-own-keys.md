# After over 4,096 refused puts, a rank could read none of its own keys

**Found by** the developer of the [record of refused puts](full-store-returns-old-own-value.md). Gets of fenced keys returned `BANYAN_ERR_LIMIT_EXCEEDED`.

**Cause.** The record evicted its oldest keys, and any key could be an evicted one.

**Fix.** Only a key with a stored value can return an old one. The record keeps all those keys, whose number the store bounds, and evicts only the others.

**Test.** The reproducer `many_refused_puts_hide_own_keys`, which also checks that the earliest refused puts are still reported.

**Cost.** A lookup per refused put, and two map nodes per stored key whose replacement was refused. From an eviction until the fence that reports it,
a get of a key that the rank has never put returns `BANYAN_ERR_LIMIT_EXCEEDED`.
