# What counts against the store limit

## Problem

Fences returned `BANYAN_ERR_LIMIT_EXCEEDED` although their values fitted, for three reasons: a [refused fence's blocks](bugs/pushed-refused-fence-fills-store.md),
[fetched copies](bugs/fetched-values-count-twice.md) of reserved blocks, and [stale records of dropped puts](bugs/delivered-put-fails-other-fence.md).

## Invariant

A fence's verdict depends only on the blocks that its nodes lack.

- A store has a **headroom** beside its limit. Fetched copies of reserved blocks go there, and so do the blocks of a failed fence until another one needs them. When it is full, a miss pulls the
  whole contribution into its reservation.
- Before the check of the limit, only what fits the headroom moves: pushes, early pulls and a stream's copies. That replaces three different estimates.
- If a table takes over half of some store's free space, all nodes reserve it and vote before any block moves. Otherwise a node with room received the blocks
  that another node was refusing. That costs one more ballot, and only near the limit.
- A dropped put keeps its block's version and the nodes that lack it. A successful fence removes its nodes, and the confirm vote evaluates the rest. That replaces the
  sets of lost puts in each entry, and the counts of delivered puts in each queue.

## Options

| Option | Result |
|---|---|
| Reuse the memory of a refused fence's blocks | Rejected on reading. Unacknowledged frames refer to those bytes, and a concurrent fence may carry the same block |
| Punch holes | The segment's seal forbids it |
| Keep early frames on the heap until the reservation | Rejected on reading. Pushes could not be forwarded during the vote |
| Only limit pushes to a quarter of the free space | Passes the reproducer, but each refused fence still takes that quarter |
| A headroom of a quarter of the node's limit | The stores could take 5/6 of the memory, and a test requires under 3/4. Hence a tenth per node |

My first test of a refused fence made its large put after the pushes had arrived. The store refused that put, so the fence failed without dropping the others'
blocks, which is correct. It did show that the holders of a stream pulled an oversized contribution early. Its owner now waits for the request.

## What remains

A fence that fails for another reason, such as a death, may have moved more than the headroom holds. The rest stays charged; the survivors' next fence needs most of it.
That stays a known issue with a test. Its memory can be neither freed nor reused (see the options), so to stop charging it would lift the bound on a node's memory.
The refusal is reported, and no confirmed value depends on it.

With `--fence-data stream` and a table that does not fit, there is no reservation. If some node then has no room for its copies, the other nodes' copies stay charged
as far as they exceed the headroom. So do blocks that a concurrent fence or put makes a node refuse after the margin of one half was met.

## Later fences succeed without the dropped puts

A reviewer listed this as a possible wrong answer. It reproduces (`FencePastTheStoreLimitFailsEverywhere`), and it is the documented recovery: a refused
fence withdraws the undelivered puts, because they would make every later fence fail too. It would be wrong if a put's rank were never told. I found no such
case: the first fence that the rank enters after the put, and that lacks it, fails. `store_limit_schedule_test` checks that on random schedules.

A reader that was in no failed fence can still find an older value. Markers that make such a get fail would need space in a full store, and would break programs that
follow the released manual, which allows "an older value or none". Not built.
