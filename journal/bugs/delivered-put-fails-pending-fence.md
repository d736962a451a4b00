# Delivered put fails pending fence

Found by an independent tester. Test: `tests/reproducers/store/delivered_put_fails_pending_fence.sh`.

A rank had two pending fences over one set when its fence over another set was refused. The first delivered the only put, but the second
returned `BANYAN_ERR_LIMIT_EXCEEDED`. This was a regression of [an earlier fix](earlier-fence-omits-dropped-put.md): it marked the
second entry as lacking a put, although the first fence had already voted with the abandoned block.

An entry now records the indexes of its lost puts, and its vote ignores those that preceded the rank's last successful fence over the set.
A dropped put between the two fences still fails the second, even if the first happened to carry it. Delivery by a pending fence over
another set is not counted either.

**Cost.** One counter per set and local rank, updated by each successful fence. Its time was not measured.
