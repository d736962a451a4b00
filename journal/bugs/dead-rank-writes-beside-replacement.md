# A dead rank wrote files beside its replacement

A reviewer found it: 133 lines in 2.7 s, after its daemon was frozen.

**Cause.** Results and retries waited for the lost node's lease, and spawns did not.

**Fix.** A child starts only once no run of its owner waits for a lease or an exit report.

**Test.** The reproducer `dead_rank_writes_beside_replacement`.

**Cost.** After a silent loss, each spawn of that owner takes up to 4.5 s longer.
