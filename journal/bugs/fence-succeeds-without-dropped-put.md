# A successful fence left a reader with the value before a dropped put

A reviewer found it. After a subset's fence had exceeded the limit, a rank outside that subset passed a fence of all ranks, and got an older value and "not found", without any error.

**Cause.** A refused fence abandons its blocks, and only their writers were told.

**Fix.** Each dropped put leaves a tombstone (`rank_abi/tombstones.hpp`), which later fences carry like any record. A get compares its `put_index` with the value's. Stores have a
space for tombstones beside their limit, because the fence after a refused one must succeed in a full store. New keys beyond a node's part of that space share one tombstone per rank.

| Not built | Why |
|---|---|
| Fail every later fence until the key is put again | A program could no longer retry with fewer values |
| One mark per rank, for all earlier keys | The values of earlier fences would become errors |
| The marks in the confirm vote and the decision | A refused table of 128,000 ranks is 2 MB in the log |
| Tombstones for the writer too | Tried. Two reproducers failed: the documented result after the reporting fence is the stored value |

**Test.** The reproducer `fence_succeeds_without_dropped_put`, `TombstoneTest`, and `StoreLimitScheduleTest`, which now also reads the dropped puts.

**Cost.** A get tests one more bit of a word that it has already loaded. Once a store has a tombstone, each get takes a second lookup. If the tombstones exceed both their space
and the limit, fences fail. PMI-1, PMIx and older libraries still read past them.
