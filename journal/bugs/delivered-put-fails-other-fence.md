# Delivered put fails other fence

Found by reading the code of [an earlier fix](delivered-put-fails-pending-fence.md).

Reproduced once at 88b7f06, on four nodes with `--store-limit 4M`. Rank 0 enters two fences with rank 1, puts, and enters a third.
The first ends, so the second collects the put. A refused fence with rank 2 then drops it. The second fence succeeds and rank 1 reads the
value, but the third returns `BANYAN_ERR_LIMIT_EXCEEDED`. It succeeds if the fence with rank 2 fits.

`LostPuts` records the nodes that lack a put when its block is abandoned, and a later delivery does not update them.

A fix was compiled, but not run, for lack of time: record the lacking nodes by block version, remove a successful fence's nodes for each
block that it carried, and move `has_lost_puts` from the enter vote to the confirm vote. That changes the protocol.

**Fixed** [in that way](../store-accounting.md) later. Test: `delivered_put_fails_other_fence`.
