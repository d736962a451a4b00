# Pushed refused fence fills store

Found by an independent tester. Test: `tests/reproducers/store/pushed_refused_fence_fills_store.sh`.

On 32 nodes with `--store-limit 2M`, 31 ranks put 60 KiB and a late one 400 KiB. That fence was correctly refused, but so was the next,
of 512 KiB in all. Commit 15abd60 fails too.

From reading the code: `Transfer::contribute_slices` pushes before the root checks the limit if its estimate fits all of the free space,
and blocks are never freed. `kEarlyPullSpaceDivisor` [limits only pulls](uneven-refused-fence-fills-store.md). A fence pushes at most
8 MiB, so the bug needs a store with about that little free space.

**Fixed** by the [headroom](../store-accounting.md).
