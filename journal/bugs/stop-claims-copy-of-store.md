# `stop` took a copy of the store for the original, and missed a renamed original

- **Found** by a tester, in [the fix for firewalled commands](firewalled-command-reports-no-tree.md). Behind a firewall, `stop` claimed a copy at the original's path, and returned 0 while the tree ran.
  For a dead tree whose directory had been renamed, it returned 125 although the store was beside the file.
- **Cause.** Only its path identified the original store. The identity that the root compares was only in the tree's replicated records.
- **Fix.** The writer of `tree-G` records that file's identity in the name of a further file. `stop` claims the store at the original path or beside its file, if the identity matches.
- **Rejected.** The identity in the tree file: that file is created before the store, and is stored in it.
- **Test.** The reproducers `firewalls/stop_claims_copy_of_store` and `firewalls/stop_fails_in_renamed_directory`.
- **Cost.** One more synced file per `start`. A store that was restored from a backup, or whose `tree-G` had its mode changed, counts as a copy, so the file of its dead tree must be removed by hand.
  A store of release 0.4.0 is still identified by its path.
