# A replaced, frozen root failed a completed `stop`

- **Found by** an independent tester. A regression from the lock on the tree file; no release had it.
- **Symptom.** With the first root and one daemon frozen, a successor completed the stop, but `stop` returned 125 and kept the tree file.
- **Cause.** Every root locks the same byte. The command took the replaced root's lock for that of a running tree behind a firewall.
- **Fix.** After `TreeStopping`, which follows the stop's commit, the command still waits 3 s for the lock but no longer fails on it.
- **Limit,** by reading: if the tree has died without a stop, a frozen root's lock still makes `stop` keep the file until that process ends.
- **Test.** `tests/reproducers/stop/frozen_old_root_fails_stop.sh`.
