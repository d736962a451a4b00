# A host that froze just before the node table lost its subtree

- **Found** by a developer, in the code. `start` returned 0, and 4 of 13 nodes were declared dead instead of one.
- **Cause.** The table travels only along the spawn tree, and the [confirmations](start-loses-healthy-hosts.md) precede it.
- **Open.** No fix was tried. The test holds the window open by pausing another daemon.
- **Test.** The reproducer `launch/freeze_after_confirmation_loses_subtree`.
