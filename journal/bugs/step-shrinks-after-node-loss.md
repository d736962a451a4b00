# After a node's loss, a step with only --ppn ran with fewer ranks

A tester found it. It had 6 ranks in place of 8, and the member succeeded.

**Cause.** With `--ppn`, `--nodes` or `--exclude` and without `-n`, the size came from the reservation's live nodes.

**Fix.** It comes from all reserved nodes, so the step fails with 125 if it no longer fits.

**Test.** The reproducer `step_shrinks_after_node_loss`.

**Cost.** None.
